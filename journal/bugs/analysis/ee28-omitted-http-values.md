# Captured HTTP values went unreported

**Found by** a model that reviewed the journal and the manual.

**Symptom.** A complete capture of more than 256 pipelined requests lost statuses. An HTTP/2 direction ends at a gap
outside frame data. Flows that are busy at both ends of a capture have no statuses.

**Cause.** One limit served both deep pipelines and one-way captures, whose requests would otherwise wait until the flow
ends.

**Fix.** The limit of 256 applies only if the client has acknowledged bytes that the capture lacks. Otherwise requests
wait up to 8 MiB, in a list with a running size, so that the time for each stays constant.

HTTP/2 first kept its limit of 256 waiting streams, because each response searched a list. They are now in a map, with the rule of
HTTP/1.

A gap ended an HTTP/2 direction, in the belief that later values would be guesses: lost bytes can have added any entries to the
compression table. But indexes count from the newest entry, so those of entries that are added after the gap are right whatever was
lost. The table is refilled with 128 empty entries, which decode as unknown fields and are omitted. They are the smallest possible, so no
entry that the sender still has is evicted early. Decoding resumes at a segment that starts with a plausible frame and ends with it or
continues with another, and its events have `inferred_boundary`. In the 120 default seeds of the loss test, requests with an event rose from
7,881 to 7,917 of 8,314. No unmarked value was wrong in 10,000 new seeds of each generator.

**No fix for the rest.** A field that refers to a lost entry is not in the capture. The statuses of a busy flow cannot be told from those
of a pipeline: `HttpPairing.OmitsStatusesOfAPipelineWhoseStartAndEndAreNotCaptured`.

**Tests.** `HttpPairing.KeepsEveryStatusOfADeepPipeline`, `Http2.EachOf300ConcurrentHttp2StreamsHasItsStatus`,
`Http2RequestAfterALostHeaderGivesAnEvent` and `ReportsOnlyKnownFieldsAfterAGap`.
