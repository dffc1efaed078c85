# One run on 1,000 nodes stalled for 52 s

**Found by** a model developer, on virtual machines. **Not reproduced**, and its only known cause is fixed, so it is no
known issue of its own. The README lists that the large runs missed P3.

One tap site's streams stalled, and 803 accepted chunks had no result when the consumer was stopped. The [probable cause](../../scale.md#the-stall-of-52-s), a
client that tried every unreachable sink as its map source, is fixed and tested by `ControlPlaneTest.ClientThatReachesNoSinkFindsAnotherSourceSoon`.
The run did not record the tap's map version, so that remains unproven. No run of that size was repeated for this entry, real or simulated.
