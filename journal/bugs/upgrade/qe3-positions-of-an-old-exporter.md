# QE3: a recovery repeated what an exporter of 0.2.0 had read from an upgraded cluster

**Found by** a model tester, as a regression of [origins](../restore/rz1-rz2-results-after-a-restore.md).

**Symptom.** After the new exporter had taken over and the sinks were recovered, 10 of 10 rows came again, under new keys.

**Cause.** A position of 0.2.0 has one identifier, which was the stream's. It loaded with origin 0, and the results had another.

**Fix.** An origin is now unique to one stream, and a chunk from before 0.3.0 has its stream's identifier as its origin. The header carries the
origin where 0.2.0 reads the stream's identifier, and the latter in a new field. So an old exporter stores positions by origin without knowing it,
and they are exact for its successor. The sink has no branch for old clients.

**Rejected.** Matching every origin omits new results after a restore. Adopting the origin of the stream's next result fails if the recovery
comes first, as in the report. Comparing the chunk's time with the cursor's needs a time that no destination stores.

**Cost.** For a client of 0.2.0, the field that it knows as `stream_id` changes with the stream's ingress primary. An old exporter keeps 25 bytes for each such
change of an open stream, for good. Until the new exporter gets a result of a position's origin, it does not know that position's stream, so a
restore in that interval can repeat line keys.

**Tests.** `OldExporter.ResultThatItHasStoredIsRecognized` replaces the expected failure, which asked for the rejected match of every origin. The tester's script,
with the released exporter, has no duplicate.

**Open regression (UE2).** A model tester showed that a notice of lost chunks names the origin of the stream's next result. If that differs from the old exporter's position, either exporter reports chunks as lost that the destination
has. The rows are exact, so the fix stays. The sink has lost the earlier origin; ingress could supply it, which was not attempted. `LossThatAnOldExporterHasStoredIsNotReported` is expected to fail.
