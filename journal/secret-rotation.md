# Rotating the cluster secret

## Problem

A new secret needed a full stop, and invalidated every customer's credential at once. The usual reason for a rotation is a leak, so a holder of the old
secret must not learn the new one.

## How nodes get the secret

| Option | Outcome |
| --- | --- |
| In the map, encrypted under the old secret | Rejected. It needs no step by the operator, but the old secret signs node credentials, so its holder reads the map. |
| Posted to each node's admin API, and stored in its data directory | Rejected. A node that was down, or has lost its disk, needs the file anyway. |
| Only a file, with the time of expiry in it | Rejected. If the operator missed some nodes, the cluster would split at that time. |
| **The file has the secrets, and the map says which are retired** | Chosen. Nothing expires until every running node has accepted a credential of the new secret. |

## Decisions

**A node signs with its last two secrets,** because the file reaches nodes one after another. An old node credential is then refused as soon as the map
retires its secret, without an overlap. Otherwise a node with an old file would return, get partitions, and refuse every renewed tap.

**A signature names its generation.** A node that lacks it answers "unavailable". A refusal is final for clients, and one such node would end them.

**Open links present a renewed credential in a control record.** Leaving the nodes' links open would also leave an intruder's. Closing them would reroute
every stream and start elections in every partition at the same instant. The record is verified only when links are next revalidated, and must then
have the link's identity.

**A renewal keeps the identifier,** so one revocation covers both signatures. Check digits and the aliases in metrics depend on the first secret only.

**A node exits if its own map has retired all of its secrets.** A controller reaches etcd by its certificate, so with an old file it could lead, and
refuse every node.

## Result

24 processes with TLS on two cores; 40 streams of 4 Mb/s with a chunk every 100 ms, and one of 300 Mb/s. The overlap was 4 s, and the taps and a
reader were renewed in it. Three runs:

| | |
| --- | --- |
| Duration of `secret rotate` | 2.1, 1.6, 1.8 s |
| Longest gap between a stream's results, in the 6 s before | 0.17, 0.14, 0.15 s |
| The same, until 2 s after the expiry | 0.22, 0.19, 0.18 s |
| A connected reader with an old credential exited with 77 after | 4.5, 5.0, 4.5 s |

`send` and `results` of 0.3.0 worked with renewed credentials.
