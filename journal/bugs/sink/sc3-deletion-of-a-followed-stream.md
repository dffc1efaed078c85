# SC3: `results --stream` hung if a deletion took the stream's last results

**Found by** a model tester: a paused reader printed 23 of 30 results, and then waited forever instead of exiting 11.

**Cause.** A deletion can be of other streams, so the next result decided whether there was a gap. None came.

**Fix.** If the sink retains no result of the name, its notice has the position of the latest generation. A reader that is behind it has a gap. So does one within a stream that the sink has forgotten, because that happens only after its end.

**Rejected.** Exiting at every deletion: a filtered cursor lags, so each reconnect would fail.

**Limit.** A generation that is stored, deleted and forgotten during one pause leaves no trace in the sink.

**Test.** `ReaderOfOneStreamNoticesTheDeletionOfItsLastResults`.

**UE4.** A model tester showed the same hang with `--all-tenants`. The notice now describes the deleted tenant's stream, and the reader keeps a position per tenant.
