# The payload filter cost statuses of damaged captures

**Found by** a model's seeded test, which changes one byte in a tenth of the packets.

**Symptom.** In 15 of 5,000 captures, the default gave other events than `forward_payload = "all"`, mostly without statuses.

| Cause | Fix |
| --- | --- |
| A response to HEAD has a length and no body. The filter saw only its own direction, and took a damaged next status line for that body. The decoder knew the request, and lacked the responses in the omitted bytes. | After `HEAD ` in the peer's forwarded bytes, a direction forwards everything |
| The filter accepted a version that ends in a tab, which the decoder refuses | It requires a digit |
| It compared field names by setting bit 5, which makes a CR a hyphen | It uses the decoder's comparison |

**Rejected.** Forwarding every response body whose request is unknown to the filter. That is all of a one-way capture, where the decoder
does not know the request either, and draws the filter's conclusion.

**Remaining differences.** Two of 8,000 captures. In one, an anomaly has another time. In the other, the default has a true status, marked as
inferred, that `"all"` omits because only then does the decoder learn of a lost segment within a body.

**Cost.** Response bodies after a HEAD on the same connection go to `decode`.

**Test.** `PacketLoss.PayloadFilterCostsNoStatusOfADamagedCapture`.
