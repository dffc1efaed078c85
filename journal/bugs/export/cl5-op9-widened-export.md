# CL5, OP9: a new consumer name repeats rows

**Found by.** A model tester.

**Symptom.** The documented way to widen an export stored each retained event again.

**Cause.** Cursors were per consumer name, but the events share a destination.

**Fix.** An export opens the state of the destination's other consumers with an overlapping scope, which excludes their
exporters, and skips what they have stored. If another existing consumer reads all that this one does, it is refused: the two
would silently divide the results. Copying the cursors once was rejected, because the old exporter may run again.

**Test.** `test_new_consumer_name_continues_a_destination`.
