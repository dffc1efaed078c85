# Captured HTTP values went unreported

**Found by** a model that reviewed the journal and the manual.

**Symptom.** A complete capture of more than 256 pipelined requests lost statuses. An HTTP/2 direction ends at a gap
outside frame data. Flows that are busy at both ends of a capture have no statuses.

**Cause.** One limit served both deep pipelines and one-way captures, whose requests would otherwise wait until the flow
ends.

**Fix.** The limit of 256 applies only if the client has acknowledged bytes that the capture lacks. Otherwise requests
wait up to 8 MiB, in a list with a running size, so that the time for each stays constant.

HTTP/2 keeps its limit of 256 waiting streams, because each response searches them. With 300 concurrent streams no request
had a status: each response whose request had been released displaced the next request. Such a response is now dropped, so
the newest 256 have theirs. `KnownIssue.EachOf300ConcurrentHttp2StreamsHasItsStatus` requires exactly that count.

**No fix for the rest.** Lost HTTP/2 bytes can have added any entries to the compression table, and hide where the next
frame starts, so later values would be guesses. The statuses of a busy flow cannot be told from those of a pipeline:
`HttpPairing.OmitsStatusesOfAPipelineWhoseStartAndEndAreNotCaptured`.

**Tests.** `HttpPairing.KeepsEveryStatusOfADeepPipeline`.
