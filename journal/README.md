# Journal

Each entry records one design decision: the problem, the options with their measurements, and the wrong guesses. An entry describes
the code of its time; the [manual](../README.md#documentation) describes the present one.

[bugs/](bugs) has one note per bug, by subsystem: symptom, cause, fix and tests. The prefix of a file's name, such as `zt3`, is the
identifier by which other notes cite it.

## Speed and scale

- [Where the time goes](where-the-time-goes.md)
- [Capacity](capacity.md)
- [What limits one machine in 0.4.0](warm-up-limit.md)
- [The figures of 0.2.0](figures-of-0.2.0.md)
- [One stream in lanes](lanes.md)
- [A lane for 1 Gb/s of real traffic](lane-capacity.md)
- [Summaries of a flood](floods.md)
- [Scale](scale.md)
- [A failover with 130,000 streams per shard](dense-shards.md)
- [The main job on 200 machines](full-size.md)
- [Figures of scale before 0.2.0](scale-before-0.2.0.md)
- [What the fixes of 0.3.0 cost](cost-of-0.3.0.md)
- [The data path on busy CPUs](data-path-cost.md)
- [What the stages and the sink cost](stage-and-sink-cost.md)
- [Readers that get no results](idle-readers.md)
- [Handling a batch at a time](chunk-cost.md)
- [What ingress spends, switch by switch](ingress-cost.md)
- [Counting messages instead of sampling time](message-counts.md)
- [The cost of a small chunk](event-batching.md)
- [Profile-guided optimization](profile-guided-optimization.md)
- [Finding where the slowest chunks wait](tail-tracing.md)
- [Memory growth in long runs](memory.md)

## Transport

- [Eager push against store-and-forward](eager-push.md)
- [Small sections as one message](whole-sections.md)
- [Multi-port hashing](multi-port-hashing.md)
- [Credit-based flow control](credit-flow-control.md)
- [Fair scheduling](fair-scheduling.md)
- [The rules and timeouts of links](transport-rules.md)
- [End-to-end payload checksums](payload-checksums.md)
- [Carried checksums and zero-copy sends](zero-copy-sends.md)
- [Reassembly on the ingress hosts](shared-hosts.md)
- [TLS on links](tls.md)
- [One port for customers](proxy.md)

## Logs and replication

- [How the log uses the disk](log-storage.md)
- [The log's format 4: absent payloads and segment indexes](log-format-4.md)
- [Memory for unread results](cold-entries.md)
- [Snapshots of the live entries](log-snapshots.md)
- [The packet archive](packet-archive.md)
- [Synchronizing copies of the log](log-replication.md)
- [Three holders that elect their primary](three-holders.md)
- [The rules of commits, elections, handovers and restores](replication-rules.md)
- [How clients find an elected primary](finding-primaries.md)
- [Handovers, and the exchange of a slow backup](handovers.md)
- [The search for a lagging elephant's holders](lagging-elephants.md)
- [Repairing a failed holder after the elections](failover-stalls.md)
- [Hedged payloads](hedging.md)
- [Keeping and merging copies](copy-safety.md)
- [Letting streams finish in a full ingress log](ingress-log-space.md)
- [Sharing the sink's space](sink-space.md)
- [Results in pieces](result-pieces.md)
- [Audit of the refusals and the old bugs that concern stored data](stored-data-audit.md)
- [Leads from the storage and operator tests](storage-leads.md)

## Controller

- [Failure detection and controller failover](controller-failover.md)
- [The map for 30,000 taps](client-maps.md)
- [The map's history after a restore of etcd](map-history.md)
- [Partition placement and moves](partition-placement.md)
- [Impaired and avoided holders, and each rule that moves load](avoided-holders.md)
- [The rules of moves](placement-rules.md)
- [Streams that suddenly become heavy](sudden-elephants.md)
- [Spreading a stream over a stateless stage: not built](stateless-spreading.md)
- [Moves that cannot add to a shortage](restrained-moves.md)
- [Weights for ingress and sink](holder-control.md)
- [Remedies that wait for their cost](remedy-cost.md)
- [Slow holders](slow-holders.md)
- [Gray failures that last](gray-failures.md)
- [Validating and pruning pipeline versions](pipeline-versions.md)
- [Decoding rules for damaged and mirrored traffic](decoding-rules.md)
- [Sets of a million indicators](indicator-sets.md)
- [Revoking credentials](revoking-credentials.md)
- [Rotating the cluster secret](secret-rotation.md)
- [Quotas and erasure of tenants](tenants.md)

## Routes and load control

- [Routes, accept marks and checkpoints](routes.md)
- [The path and the frequency of checkpoints](checkpoints.md)
- [The rules of reroutes, checkpoints, log space and quarantine](ingress-rules.md)
- [Recovery pacing](recovery.md)
- [Admission and overload](admission.md), replaced by [admission by grants](grants.md)
- [Node selection and stream moves](node-selection.md)
- [Stage placement by capacity and delay](stage-load-control.md)
- [Supervising stage calls](stage-call-supervision.md)

## Analysis

- [Flow state and per-packet cost of reassembly](reassembly-cost.md)
- [Flow identity, doubtful segments and wrong timestamps](flow-identity-and-time.md)
- [Wrong results on ordinary capture setups](wrong-results.md)
- [Protocol decoding and the result writer](protocol-decoding.md)
- [Events of TLS servers, DHCP, Kerberos, SMB, SMTP, FTP, RDP and files](protocol-events.md)
- [Pairing HTTP messages under packet loss](http-pairing.md)
- [What reassembly does with ambiguous input](reassembly-rules.md)
- [What reassembly forwards](payload-forwarding.md)
- [Payload hashing](payload-hashing.md)
- [Host state and the default alerts](alert-rules.md)
- [Changing what rules and models mean](rule-revisions.md)
- [What the public captures showed](capture-corpus.md)

## Taps, clients and export

- [How the tap resumes, spools and retries](tap-resume.md)
- [Each input packet once, or counted](tap-input-ledger.md)
- [One packet clock per source, and no reading during an overwrite](tap-sources.md)
- [Input records at ingress](tap-input-records.md)
- [Where `send` skips input, and where it reports success](tap-skip-and-success-audit.md)
- [Paused nodes and the Python client](python-client-failover.md)
- [Exactly-once export](export.md)

## Tests and benchmarks

- [Finding flaky system tests](flaky-tests.md)
- [The checks of release 0.4.0](release-0.4.0.md)
- [The time of CI](ci-time.md)
- [Cluster simulator](simulator.md)
- [The independent promise check](promise-check.md)
- [Testing that stored data stays readable](stored-data-test.md)
- [Link emulator](link-emulator.md)
- [Load generator and checker](load-generator.md)
- [Traffic generator without per-flow state](traffic-generator.md)
- [Why generated scenarios fail](generated-scenario-failures.md)
- [A simulator seed fails at the limit of the quarantine rate](simulator-many-poison-chunks.md)
- [Three errors of the simulator's checks](simulator-check-errors.md)
- [What rare schedules of three holders have shown](rare-schedules.md)
