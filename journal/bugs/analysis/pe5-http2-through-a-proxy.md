# PE5: HTTP/2 through a proxy had no statuses

**Found by** a model tester.

**Symptom.** Through SOCKS, or through CONNECT with an empty SETTINGS frame, no request of a complete capture had a status.

**Cause.** The server's direction became HTTP/2 only at its first bytes or at a SETTINGS frame with a setting.

**Fix.** Once the client has sent its preface, any server segment that starts with frames does that. After bytes that were not parsed,
such as the SOCKS reply, it starts like a direction after a gap, so its statuses have `inferred_boundary`.

**Test.** `Http2.HasStatusesThroughAProxy`.
