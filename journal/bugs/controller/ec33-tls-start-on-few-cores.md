# Healthy nodes are declared down when a TLS cluster starts on few cores

**Found by** a model, in [earlier measurements](../../tls.md#starting-on-few-cores): 3 of 3 starts of 21 two-shard nodes on 2 shared cores impaired
a node. **No change was made for it.** The same start was measured again, on reserved cores of another machine, until 5 s after `up`:

| Cores | Key exchange | Starts | With a node down | With an impaired node | Seconds |
| --- | --- | --- | --- | --- | --- |
| 2 | Debian's default | 3 | 0 | 0 | 4 to 5 |
| 2 | P-384 first, as on the earlier machine | 2 | 0 | 0 | 6 |
| 1 | Debian's default | 2 | 0 | 0 | 8 |
| 1 | P-384 first | 1 | 1 (five detections) | 0 | 21 |

So it now takes 24 processes on one core with a costly key exchange, and the cluster still becomes ready. The controller cannot tell a shard
that gets no CPU for 1.5 s from one that hangs, which P3 requires it to replace. Both ways around that failed earlier: a grace period
stalled streams for 29 s after a real fault, and a budget for handshakes multiplied their number. The key exchange stays the host's policy.

The start itself depends on the machine's speed. `LoadKnownIssue.NodeWithoutCpuTimeForTwoSecondsKeepsItsPartition`, which is expected to fail,
shows its mechanism in virtual time.
