# YF4: a tap that was killed within an unread rest repeated it if the writer went on

**Found by** a model tester, as a rest of [XT3](xt3-crash-within-an-unread-rest.md).

**Symptom.** 920 of 4,000 packets were delivered twice, with exit status 0.

**Cause.** The progress within the rest moved only `FileTail::first`. With a single capture the next run looks for `FileTail::last`, which the writer had overwritten, so it sent the file whole.

**Fix.** With a single capture, the progress moves both. The tail is replaced when the rest is complete, so only an interrupted tap sees the difference.

**Checks.** Seeds 0 to 3,999 of the in-place model have the same outcomes as before, but the model kills no tap. In 16 runs with a kill (20 to 4,100 new packets, equal and unequal sizes, with and without preallocation),
8 repeated 440 to 927 packets before, and none does now. In those 8 the new capture's last packet now waits, as it does without a kill. What the writer overwrites of the unsent rest while no tap runs is lost as before,
and can be uncounted, which is a known issue.

**Test.** `test_tap_that_is_killed_within_an_unread_rest_repeats_nothing` with 20 new packets; it failed before without an older rest.
