# SO9: the remedy for a refused upgrade returned to exporters of 0.1.0

**Found by** a model tester, who followed the manual.

**Symptom.** The new exporters had converted their destinations. The old one then refused the directory's state, and wrote rows without `start_time` and `end_time`.

**Cause.** The procedure said to run the previous release "with its consumers".

**Fix.** It keeps the new exporters, which work with the old cluster. No code has changed, so there is no test.

**Rejected.** A constraint would stop, and a trigger would serve, only exporters of 0.1.0.
