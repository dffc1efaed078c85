# RO5: `status` stays degraded while a controller moves

**Found by** a model tester. The manual has operators wait for exit status 0 between restarts. During the move of a
controller, `status` now exits 10, because the restarted nodes no longer reach it at its old address.

**Fix.** The report is true: that controller could not lead those nodes, so exit status 0 would promise a failure budget that the cluster lacks.
The procedure was at fault. It now lists both addresses until the controller has moved, and `status` is 0 between all restarts.

**Test.** `test_status_is_healthy_between_the_restarts_of_a_controller_move`.
