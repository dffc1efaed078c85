# `stream` and `quarantine` failed with a JSON exception against 0.2.0

**Found by** a model tester, as a lead.

**Cause.** The commands ask for each answer's partitions, which earlier releases ignore. Those ignore the generation too, so `stream abort --generation` could end the latest one before it failed.

**Fix.** `/summary` has `node_protocol_version`. Without it, the commands exit with 65 and name the cause, before they send a request.

**Cost.** None.

**Test.** `test_commands_refuse_a_cluster_of_an_earlier_release_before_any_request` fails without the fix.

## The same against 0.1.0

**Found by** a model tester, as a lead: `status` and `consumer list`. With the real 0.1.0, `top`, `consumer create` and the first `export` of a consumer failed likewise. All work against 0.2.0.

**Cause.** Its answers lack `owner`, `clocks` and `problems`. `status` read the last one with the unchecked `operator[]`, so its exception came from undefined behavior.

**Fix.** No answer tells 0.1.0 from 0.2.0 by a version. `status` checks each node's status for `clocks` first, and the others translate the exception. All exit with 65 and name the cause.
`consumer create` and `export` have then created the consumer, as before. `up` uses the same health check, and was not tried on a running cluster of 0.1.0.

**Test.** `test_commands_name_the_cause_of_answers_of_the_first_release` fails without the fix.
