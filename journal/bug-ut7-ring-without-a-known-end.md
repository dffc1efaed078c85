# UT7: a file that is overwritten in place repeats or loses packets if its old end is unknown (open)

**Found by** a model tester.

**Symptom.** A ring of one file that wraps without a pause repeated each cycle. A tap that started within a cycle missed the rest of it, with exit status 0. The first cycle
after an upgrade from 0.2.0 was repeated.

**Cause.** [The old rest](bug-rb10-in-place-ring-within-a-microsecond.md) is recognized by the end that the ledger has, and these have none. The rest is then sent as a part
of the new capture, and a later write between the first and the last 4,096 bytes is not noticed.

**Not fixed.** At the first read, such a file has the bytes of two captures that were concatenated out of order, which must be sent whole. So the old rest cannot be excluded. The loss
could be avoided by comparing the whole file whenever it changes without growing, which would repeat the cycle instead. That was found too late to be built and tested.

**Test.** `test_ring_that_is_first_read_within_a_cycle`, expected to fail.
