# WE3: a mirrored DNS answer over TCP had another flow than its query

**Found by** a model tester.

**Symptom.** With a connection in two VLANs, the query had the first flow's `flow_id` and VLAN, and the only answer the second's.

**Cause.** An answer passes the VLANs in reverse order, and only the filter for UDP gave it the flow of its query.

**Fix.** Both filters share that step. A query over TCP leaves its flow in the table of origins, so the snapshot's format is unchanged.

**Cost.** One entry of that bounded table for each query over TCP.

**Test.** `DecodeStage.MirroredAnswerHasTheFlowOfItsQuery`, now for both protocols.
