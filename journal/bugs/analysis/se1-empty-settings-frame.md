# SE1: an empty SETTINGS frame cost every status when the client lagged

**Found by** a model tester, with a Node.js server and `dumpcap` on two interfaces.

**Symptom.** 5 of 50 requests had a status.

**Cause.** An empty frame did not identify HTTP/2, because its zeros are common. The server's bytes before the client's preface were discarded.

**Fix.** It counts if a plausible frame header follows, or as a whole segment after a proxy's reply.

**Test.** `Http2.KeepsStatusesThatFollowAnEmptySettingsFrameAndPrecedeThePreface`.
