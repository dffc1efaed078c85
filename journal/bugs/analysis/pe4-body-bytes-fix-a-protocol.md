# PE4: body bytes fixed a wrong protocol

**Found by** a model tester.

**Symptom.** A capture that began within a text body at `user guide` had `app_proto` ftp and none of the later HTTP requests. One in three
million segments of compressed data starts like a TLS record, which made a flow `tls` about once in 4 GB.

**Cause.** Detection guessed once, and gave a segment after a loss, or any later one, the trust of a connection's first bytes.

**Fix.** After a loss and without its port, a text signature from the server needs CRLF, and an HTTP message at a later segment replaces it. A TLS record
at a later segment must end with a segment or before another record header.

**Rejected.** Requiring the port after a late start loses the logins of a capture that lacks only the handshake.

**Cost.** A TLS flow whose capture has neither its start nor the end of a record is `failed`.

**Tests.** `LateDetection.BodyAtTheStartOfACaptureHidesNoLaterRequest`, `TakesALaterSegmentForTlsOnlyIfItsRecordEndsAtABoundary`.
