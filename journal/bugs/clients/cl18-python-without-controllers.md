# CL18: an open Python tap stops without controllers

**Found by.** A model tester.

**Symptom.** It failed at its next reconnect.

**Cause.** It asked only the seeds for the map.

**Fix.** The last map's primaries follow the seeds.

**Test.** `test_open_tap_continues_without_its_seeds`.
