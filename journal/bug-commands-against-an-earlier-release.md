# `stream` and `quarantine` failed with a JSON exception against 0.2.0

**Found by** a model tester, as a lead.

**Cause.** The commands ask for each answer's partitions, which earlier releases ignore. Those ignore the generation too, so `stream abort --generation` could end the latest one before it failed.

**Fix.** `/summary` has `node_protocol_version`. Without it, the commands exit with 65 and name the cause, before they send a request.

**Cost.** None.

**Test.** `test_commands_refuse_a_cluster_of_an_earlier_release_before_any_request` fails without the fix.
