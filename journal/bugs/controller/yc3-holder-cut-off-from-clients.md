# YC3: a holder that is cut off from its clients only is not replaced (open)

**Found by** a model tester.

**Symptom.** One ingress or sink node dropped the packets of the clients' network, while the other nodes and its admin port reached it. 15 of 24 streams had results after 25 s.
`send` and `results` said that they waited, and `status` exited 0. That breaks P3. With that port closed to everyone, all 24 had results. 0.2.0 has it too.

**Cause.** Holders are judged by their heartbeats and by other nodes' reports. Clients use only the map's primary and report nothing, and `status` asks only admin URLs.

**No fix was tried.** A failover on a client's report, or a relay by the follower, changes the wire protocol, and one tenant must not be able to move partitions.
`status` could connect to each holder's data addresses, but it would only notice the fault from the clients' network.

**Test.** `HolderThatOnlyClientsCannotReachIsReplaced` is expected to fail for both roles, and checks that every result arrives after the repair. It does not cover `status`.
Its control is `HolderThatNoClientOrNodeReachesIsReplaced`.
