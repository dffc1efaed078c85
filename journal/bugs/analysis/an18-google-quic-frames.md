# QUIC T050 and T051 gave no event

**Found by** a model tester.

**Symptom.** Their Initial packets were decrypted, but gave neither an event nor an anomaly.

**Cause.** These versions have Google's frame types: CRYPTO is 8. The test built its packets with the IETF's.

**Fix.** A version selects its frame parser, which also passes Google's PING and ACK frames.

**Tests.** `DecodeStage.ReadsTheFramesOfGoogleQuicVersions`, with generated packets only.
