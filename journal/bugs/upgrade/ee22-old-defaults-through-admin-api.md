# The admin API kept the faults of release 0.1.0

**Found by** a model that reviewed the journal and the manual.

**Symptom.** Rules posted to `apply_pipeline` replaced the default rules, models ignored `best_iteration`, and a plugin
after `decode` got no payload. A stored version of 0.1.0 kept the first two faults silently.

**Cause.** Only the configuration reader added the settings that select the current behavior.

**Fix.** The admin API adds the same defaults. It loads no plugin, so it forwards payload unless the caller says
otherwise. A stored version must keep its meaning for replays ([rule-revisions.md](../../rule-revisions.md)), so it changes
only with the next `pipeline apply`. Until then `status` has a warning.

**Cost.** A caller that relies on the old meaning must send `"revision": 1`.

**Tests.** `test_admin_api_gives_a_pipeline_the_defaults_of_a_file`, `Pipeline.GetsCurrentDefaults*`.
