# XO3: after a restore, a destination that had a whole stream got an `error` event and a second end (partly open)

**Found by** a model tester, as a regression of the fix of [WO7](wo7-finished-between-snapshots.md), in both orders of the snapshots.

**Cause.** The sink's substitute for the lost results had a random origin, so no reader could relate it to the end that it had read.

**Fix.** Its origin is that of the stream's previous result plus 2^62. A reader discards it if it has that origin's results from there to the stream's end. No field is added.

**Rejected.** With the previous result's own origin, a reader that has some later results but not the end would discard the error too. With a symmetric mapping, such as the complement,
a reader that has the substitute would discard the true results after a return to the later disks.

**Open.** The second end still comes if the last chunk had another origin, or the sink has no result to take the origin from. Readers keep ended streams by origin, not by identifier.
It also follows `cluster recover` of a sink partition from an old disk, which was a tester's lead and is reproduced with another origin. No further fix was tried.
WO7's fix stays, because without it the same streams end silently for the readers that do lack results.

**Tests.** `test_only_a_reader_without_the_end_gets_the_error[close read]` fails without the fix; `[restart close read]` is expected to fail, as are `..._after_a_deletion[True]` and `..._of_a_recovery[True]`. `test_substitute_end_hides_no_result_of_later_disks` guards the second rejected design.
