# RZ4: a client hung or crashed after `fork`

**Found by** a model tester, as the rest of [RL3](rl3-hang-after-fork.md).

**Symptom.** A C++ `Tap` or `Consumer` hung if the other process destroyed its copy. Writing the tests showed two more: a parent that
kept its copy crashed after a restart of the cluster, and a Python `Tap` hung in the child.

**Cause.** Both processes used one epoll instance and the same sockets. A destructor removed the sockets from that instance and wrote
CloseLink to them. The parent's thread got events whose pointers were the child's. In Python, the child inherited the lock of the
keepalive thread, and not the thread.

**Fix.** Inherited descriptors belong to the parent. The child releases them in its destructor or at its first call, and then connects
again with its own epoll instance, random numbers and host lookups. Its tap skips 2^20 session numbers, because the parent's thread may
have reconnected since the fork. Ingress then refuses the parent's copy, whose thread ends.

**Rejected.** Skipping only `EPOLL_CTL_DEL` in another process leaves the shared sockets and events. Releasing the descriptors in the
fork handler would run in every `fork` before an `exec`, on objects that another thread may be changing.

**Cost.** A child's first call needs new connections.

**Tests.** tests/system/test_library_fork.py; all five failed before.

**QT4,** found by a model tester: a child's first call failed at once if the parent had been waiting for a partition at the fork, more than a
timeout ago. The timeout now starts at that call. `StallMonitor.TimeoutStartsAgainAtTheFirstCallAfterAFork` shows it.

**QT9,** found by a model tester: a forked Python tap sometimes hung with TLS. Losing connection attempts and the keepalive thread run between calls, and the child
inherited a lock of OpenSSL from one. With four threads in handshakes, 5 of 474 children hung. Each link now calls OpenSSL only without blocking, and under a
lock of its own that `os.fork` waits for. One lock for all links would serialize their I/O. That alone left 6 of 1,253 hanging, on the lock that
OpenSSL takes when a thread exits, so the fork also waits for the library's exiting threads. Then none of 1,498 hung.
`test_python_fork_waits_for_a_thread_inside_openssl` and `test_python_fork_waits_for_an_exiting_thread` show both.
