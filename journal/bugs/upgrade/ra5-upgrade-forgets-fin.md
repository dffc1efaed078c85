# An upgrade forgot the FINs in a checkpoint

**Found by** a model tester.

**Symptom.** A flow that was half closed in an earlier release's checkpoint ended as `established`.

**Cause.** The conversion of the snapshot gave the FIN no sequence number, so its sender's next ACK contradicted it. No release
had this bug.

**Fix.** The FIN follows the last byte, or is at the acknowledged position if that is later. This has no cost.

**Test.** `TcpConnection.FinInAVersion3SnapshotOutlastsItsSendersNextAcknowledgment`.
