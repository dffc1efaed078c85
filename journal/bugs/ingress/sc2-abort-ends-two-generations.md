# SC2: one `stream abort` ended two generations

**Found by** a model tester. It was a regression of HI7's fix.

**Symptom.** With the ingress primary's HTTP answers dropped for 3 s, the command also aborted the generation that a live tap had opened
meanwhile, and exited 0.

**Cause.** The command repeated a request for the latest generation, and named a generation only after its first answer.

**Fix.** `stream abort` and `stream close` read the latest generation first, and name it in every attempt. Ingress answers for an
earlier generation from its tombstone; without that, the repetition exited 65 with "no stream".

**Test.** `test_request_whose_answer_is_lost_spares_the_next_generation`.
