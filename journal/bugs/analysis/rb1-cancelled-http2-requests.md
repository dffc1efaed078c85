# RB1: cancelled HTTP/2 requests filled decode's buffer

**Found by** a model tester, as a regression of the fix for more than 256 streams. No release had this bug.

**Symptom.** With 1,000 cancelled requests on each of 200 connections, flows were evicted, and 140,580 of 204,000 requests had an event.

**Cause.** A request waited for its response up to 8 MiB, but one that is reset never gets it. The old limit of 256 had hidden that.

**Fix.** The server's RST_STREAM ends the request. After the client's, it waits among at most 256 others, because the response may cross the reset.

**Test.** `Http2.CancelledRequestsDoNotFillTheBuffer`.
