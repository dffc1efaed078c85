# SIGINT was ignored while a node started

**Found by** a model tester: two SIGINTs during the preallocation of a log took effect after 8.5 s. A running stage call delayed
the exit in the same way.

**Cause.** The signals were blocked, and read by the thread that starts and stops the node.

**Fix.** A thread of its own reads them, and ends the process if the orderly stop has not finished within 1.5 s. That equals a
crash, which loses nothing.

**Cost.** One thread.

**Tests.** `test_sigint_stops_a_node_whose_start_is_blocked`.
