# A test could restart a node before its threads had exited

**Found by** repeated runs of the system tests: once in five, on loaded cores.

**Symptom.** `test_node_without_a_map_accepts_no_credential` started a node after killing it, and got "Address already in use".

**Cause (inferred).** The tests took a process for ended once its main thread was a zombie, while other threads can still hold its sockets. The product's `up` and `down` count the threads.

**Fix.** The tests' `is_process_running` counts them too.
