# One port for customers

## Problem

A tap needed a route to every ingress shard, so one behind a firewall exited with 11. A `send --listen` relay had no encryption, no
authentication and no spool at the customer's site.

## Options

| Option | Outcome |
| --- | --- |
| A gateway role that speaks the protocol | Not built. It would end TLS, hold credits and need its own failover. |
| HTTP CONNECT or SOCKS | Not built. It costs a round trip per connection, and is not TLS on port 443, which firewalls pass. |
| **A stock proxy that routes by the TLS server name** | Chosen. TLS and acknowledgments stay end to end, and the proxy has no key. |

**The name is a digest of the shard's address.** Clients connect by address in every layer, and a digest is a valid DNS name for IPv6 and host names alike.

**The proxy lists exact addresses.** A readable name with `set-dst` and a list of networks would cover later nodes without a reload, but it would also
expose the stage nodes and controllers of those networks, which use the same ports. `--follow` rewrites the list instead. It needs only the map, so
any tenant's credential suffices. A new node is in the map before it has backfilled a partition.

**Seeds are placeholders that the proxy assigns.** Real ones would expose the controllers' shards, and would go stale in customers' files. One name with
round robin fails too: a link's second connection must reach the same shard.

**The controllers' admin port is routed, because `export` creates its consumer there.** That would publish `/metrics`, and let a leaked admin credential
work from anywhere. The server sees the name by which the proxy has routed, and then serves only a tenant's requests.

**Failover between proxies is a race of TLS handshakes.** A paused proxy still accepts TCP connections, so only the handshake shows that it works. A dead node
therefore costs one attempt per proxy.

## Cost

`send` of 1 GB through HAProxy 2.6 on loopback, with the whole cluster on the same two cores of a busy machine; three alternating runs. The
durations were 3.1 to 4.9 s directly and 3.6 to 4.3 s with the chosen settings, which is within the noise.

| HAProxy settings | Its core-s/GB |
| --- | --- |
| Defaults | 0.68, 0.67, 0.83 |
| `splice-auto` | 0.69, 0.68, 0.77 |
| 64 KiB buffers | 0.63, 0.56, 0.65 |
| **Both** | 0.63, 0.60, 0.54 |

One core thus forwards about 13 Gb/s. Wrong guess: splicing would halve the cost; on loopback it shows no gain by itself.

## Failover

The longest gap between a stream's results, with a chunk every 100 ms, when the proxy in use fails; three times each on two busy cores:

| The proxy is | 20 streams of `send` | A Python tap |
| --- | --- | --- |
| Killed | 0.19, 0.24, 0.28 s | 0.16, 0.22, 0.20 s |
| Paused | 1.8, 2.6, 2.6 s | 3.2, 3.2, 3.2 s |

The reader used the same proxy. A paused one costs the clients' timeouts for a silent link.
