# RO5: `status` stays degraded while a controller moves

**Found by** a model tester. The manual has operators wait for exit status 0 between restarts. During the move of a
controller, `status` now exits 10, because the restarted nodes no longer reach it at its old address.

**Fix.** The report is true: that controller could not lead those nodes. The procedure now says what to wait for.

**Test.** None, because no code has changed.
