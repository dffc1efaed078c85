# Revoking credentials

## A mistyped identifier was revoked with success

Nodes verify a credential by its signature, and the cluster has no list of issued ones. So `credential revoke` accepted any 16 digits, and
exited 0 while the real credential stayed valid.

| Option | Outcome |
| --- | --- |
| Register each credential in the map | Rejected. `credential issue` would need a running cluster, 30,000 taps would add about 1 MB to every node's map, and a restore would forget valid credentials, which could then not be revoked. |
| Record each credential in the directory of `cluster init` | Not enough: `revoke` also works with a client file, and through the admin API. |
| Check digits: 8 digits of an HMAC under the cluster secret follow the 16 random ones | Chosen. It needs no state, and also detects another cluster's identifier. |

A list of credentials can therefore be purely informational. `credential issue` always runs in the cluster's directory, so it can keep the list there,
and an incomplete list prevents no revocation. `credential list` reads such a file, and takes each state from the map.

Identifiers of earlier releases have no check digits, and nothing can verify them. Refusing them would leave credentials valid for scripts that work today.
So only a cluster that an earlier release has created accepts them, with a notice; `cluster init` now marks its `cluster.toml`.

The other commands were read for the same kind of error. `cluster certify` overwrote a name's key; `cluster init` and `up` overwrote a client file and an
authority if `cluster.toml` was absent; `quarantine delete` succeeded for a mistyped stream. The commands of nodes, consumers and streams refuse unknown names.

## Revocations made etcd use gigabytes

With a stored map of 3 MB, 2,000 revocations took an etcd member to 1,322 and 1,299 MB; without the model, to 55 MB. There were two causes:

- The list is sorted, and a delta compares by index, so each revocation rewrote half of it. A delta now appends its insertions, and the receiver merges them.
  The format is unchanged, because an earlier delta leaves the list sorted.
- Every 32 KiB of deltas forced a snapshot with the model, and etcd 3.4 keeps 5,000 writes in memory. That limit was meant to bound the number of deltas that a
  new leader applies, so it now counts them: 500, of at most a snapshot's size in total. This also covers large deltas of partition moves.

With both, the same run writes 19 MB and ends at 69 MB (one run; they were not measured apart). Storing pipelines under their own keys would also avoid the
remaining snapshots, but needs a new stored format.

## etcd before 3.4.17

Its JSON gateway limits responses to 4 MiB. With 3.4.16, a pipeline of 5 MB was stored, and no controller could lead afterwards (2 of 2 runs). Reading the map
in pages would not help, because one snapshot is one key. Controllers now ask each member for its version before they use it. The test has a mock member;
the refusal was not run against a real 3.4.16.
