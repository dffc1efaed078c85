# An export test waited for a result that the sink could delete

**Found by** repeated runs of the system tests: once in ten.

**Symptom.** `test_result_larger_than_the_sinks_log_is_exported_once` timed out while it polled `results` for the last chunk's event.

**Cause.** A sink above 60% deletes a result as soon as its consumer has committed it. With a delay of 3 s after the stream's end, the event was gone in 2 of 30 runs.

**Fix.** The test waits until the stream is finished. It still compares all exported events with those of `analyze`.
