# Complete messages gave neither an event nor an anomaly

**Found by** a model tester.

**Symptom.** A ClientHello with its record header in a separate segment after CONNECT or STARTTLS; a first request with
a long `https://` URL; a QUIC Initial after STUN.

**Cause.** The switch to TLS examined one segment. Only `http://` confirmed an incomplete request line. Only DTLS could
follow another UDP protocol.

**Fix.** A flow remembers up to five bytes of a possible record header, in four bytes that were reserved. Any scheme but
those of RTSP and ICAP confirms a request. QUIC and DTLS start at any datagram.

**Tests.** `LateDetection.FindsAClientHello*`, `FindsAFirstRequest*`, `FindsQuicAndDtlsAfterStun`.
