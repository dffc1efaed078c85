# QE3, QE4, QE5, RB9: holes in the fixes of restores and of NE23 (open)

**Found by** model testers. They came too late for a tested fix, and none was attempted.

| Find | Cause | Possible fix | Expected failure |
| --- | --- | --- | --- |
| QE3, a regression | A position of 0.2.0 loads with origin 0, but its results from an upgraded cluster have another. | Matching every origin would omit new results after a restore, so the sink must name the origin at the cursor. | `ResultThatAnOldExporterHasStoredIsRecognized` |
| QE5 | `Predecessors::has_exported` ignores a position's `byte_count`. | Apply it as `ResultReader::on_result` does. | `PieceThatAPredecessorHasStoredIsRecognized` |
| QE4 | Readers keep few ended streams, and a backup is of any age. | None within bounded state is known. | `ResultOfAStreamWithManyLaterOnesIsRecognized` |
| RB9 | Only lines of other than the built-in types are checked against jsonb. | A fast scan for exponents and depth. | `UnstorableNumberInABuiltInEventIsNotCopiedAsANumber` |
