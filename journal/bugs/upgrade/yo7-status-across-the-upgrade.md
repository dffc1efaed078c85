# YO7: an HTTP status is omitted if its flow is open at the upgrade

**Found by** a model tester. **Open.**

**Symptom.** A checkpoint of 0.2.0 has a request and its response on a connection without a SYN, and the stream ends after the upgrade. The `http`
event lacks `status` and `http_content_type`, which `analyze` of both releases gives.

**Cause, by reading.** A final pause confirms such a pair only if the flow has `kStartsAfterPause`. A snapshot of 0.2.0 has neither that flag nor the time of
the stream's first flow, from which it follows.

**No fix was tried.** Setting the flag for every old flow would also confirm the wrong pairs that it exists to exclude. The earliest
flow in the snapshot would prove the pause only for some flows.

**Side notes.** The tester saw these in one run of 2,902 mutated streams. They have no script or test, and were neither repeated nor examined.

- From 0.1.0, one `http` event of a lossy capture became `http.ambiguous_request`.
- From 0.2.0, 6 streams with a cut record had one more packet in their flows plus `undecoded_packet_count` than in `packet_count`.

**Test.** `test_status_survives_a_checkpoint_of_a_release` is expected to fail. Its control has a checkpoint of the current build.
