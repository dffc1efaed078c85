# TLS on links

## Problem

Links beyond loopback need TLS. The transport must not know about it, and a process has thousands of mostly idle
connections.

## Choice

`TlsNetwork` decorates any `Network`, so it also runs over the link emulator and in the simulator. The kernel used for
development has no kTLS. OpenSSL reads through a custom BIO, 64 KiB per system call. Writes are encrypted in batches of
64 KiB, and small buffers are gathered into full records, since each record has a fixed cost. An idle connection holds
no buffer. AES-128-GCM is preferred. No other design was measured.

Clients check that the cluster's authority signed the server's certificate, and do not check its names: the authority
signs for nothing else, and every node is trusted equally.

## Cost

`eagerpipe-link-bench`, one loopback connection, one thread per side, 256 KiB writes from one reused buffer, three
alternating 1 s runs on a shared 32-vCPU EPYC machine. The cost covers both ends of one hop.

| | Gb/s | Core-s/GB |
| --- | --- | --- |
| Plain | 36.1, 30.8, 55.4 | 0.38, 0.41, 0.24 |
| TLS 1.3 | 11.9, 9.9, 7.5 | 1.28, 1.46, 1.86 |

TLS adds about 1.1 core-s/GB per hop. At the 4 GB/s per core that AES-GCM reaches here, the cipher is about half of that.

## Starting on few cores

The [promise check](promise-check.md#the-fourth-check) saw healthy nodes impaired as unreachable when a TLS cluster started. A follower had
1 s for its first answer, while 21 nodes with two shards and two ports opened about 900 connections. One handshake cost 9.8 ms for both
ends, because that machine's OpenSSL configuration prefers P-384, which OpenSSL 3.0 computes with generic code. The key exchange is the
host's policy, so it stays. The status polls of `up` added 500 handshakes.

All starts had 2 cores of a shared machine. The last column is the duration of `up`; four starts of the first row were timed.

| Version | Starts with an impaired node | Seconds |
| --- | --- | --- |
| No change | 6 of 6 | 10 to 15 |
| A shard's first 5 s are a grace period for followers that have yet to answer | 1 of 1 | 16 |
| Also, `up` waits twice as long as its last poll took | 1 of 1 | 14 |
| **Chosen:** also, a late timer renews the grace period, for all followers | 2 of 11 | 5 to 11 |
| Also, handshakes get 2 ms per iteration of the event loop | 4 of 4 | 23 to 25 |

On 4 cores the first step sufficed, in one start. Omitting the authority's certificate from the chain saves only 6% of a handshake.

The time budget kept heartbeats flowing, so no node was marked as down. But a blocked loop also stops its link timeouts. With a responsive
one, connection attempts expired and were repeated, and a start took 4,500 handshakes.

What remains is a shard that runs nothing but handshakes for 1.5 s. Of the chosen version's 11 starts, three marked nodes as down, one
impaired a node for a slow disk, and one for a reason that I did not record. On one core, a cluster with one shard per node now starts cleanly
in 5.6 s, against 11.6 s and two impairments. With two shards it takes 37 s, with two impairments and 12 failure detections. Each of these is one start.

The chosen version withheld every report for up to 35 s, and the promise check stalled streams for 29 s with it. A fault that lasts 5 s is now
always reported. After that change, 21 nodes started as follows, observed until 5 s after `up` returned.

| Cores | Shards per node | Starts with an impaired node | With a node marked as down | Seconds |
| --- | --- | --- | --- | --- |
| 2 | 1 | 0 of 2 | 0 of 2 | 3 to 4 |
| 2 | 2 | 3 of 3 | 3 of 3 | 17 to 24 |
| 1 | 1 | 1 of 2 | 2 of 2 | 6 to 18 |

## OpenSSL 3.5

Its AES-GCM uses VAES, and an earlier `eagerpipe-link-bench` comparison gave 0.94 core-s/GB per hop against 1.80 with 3.0. `scripts/install-openssl`
takes it from conda-forge if `micromamba` exists. Programs are still compiled against the system's 3.0 and find 3.5 through their RPATH, so one build
serves the tarball, the Debian package and a machine without `micromamba`. The library is relocated to `/usr/lib/ssl`; otherwise a deployed node would
read its OpenSSL configuration from the path of the build tree.

A write now encrypts a whole frame. 64 KiB of plaintext just exceeded one 64 KiB TCP segment, so each call sent a second, tiny one.

The larger write has shown no gain. In single 8 s runs of `kinsale` at 20 Gb/s with OpenSSL 3.5, the nodes took 7.31 core-s/GB with it, 6.84 without it,
and 4.62 without TLS. Both TLS runs were overloaded, with 12% busy replies, so they do not rank the two sizes. The plain run missed the elephants' p99.

## A record layer over EVP

`SSL_write` copies a record before it encrypts it, and the BIO copied it again. `SSL_read` copies after decrypting. Both allocate their
buffers per call, and walk several cold objects. In ingress that was `memmove` 0.37, the allocator 0.14 and about 0.4 cores of other OpenSSL
code, against 0.52 for the cipher. OpenSSL now performs only the handshake, and hands over the traffic secrets through its key log callback,
as users of kTLS do. `TlsRecordLayer` encrypts from the frame's slices and decrypts into the pool's buffer.

Two fifths of `kinsale` (12,000 streams, 8 Gb/s, 11 s) on 14 cores of a busy VM, with OpenSSL 3.5:

| Version | Ingress cores | Core-s/GB | Elephant p99 ms |
| --- | --- | --- | --- |
| `SSL_read` and `SSL_write` | 4.24, 4.25 | 9.5, 8.7 | 473, 5,364 |
| **The record layer** | 3.33, 3.52 | 7.6, 8.3 | 106, 95 |
| No TLS | 2.46 | 6.3 | 61 |

The runner marked all four TLS runs as invalid, because the generator's p99 scheduling delay exceeded 10 ms, probably during its handshakes.
The cipher itself now costs 0.16 to 0.2 core-s/GB per pass, three times its cost in cache, because a batch's bytes have left the cache when
they are sent.

This code is security-critical, so it is small, and contains no cryptography: nonces, framing, padding, alerts and key updates. Its tests
have OpenSSL's record layer as the peer, for all three cipher suites. It sends no alerts; a failed connection is just closed. Unlike OpenSSL,
it replaces its key after 2^23 records, which a 10 Gb/s connection sends in two minutes. No test reaches that count; they request the update.

**It was withdrawn**, and is in the history at `6618d21`. A record layer is not this project's own idea, nobody had reviewed it, and its
gain came from invalid runs. Other TLS figures from between that commit and its reversal include it.

All of `kinsale` on an idle 32-vCPU VM, with logs of 3 GiB. Runs alternated; those with TLS took 30 s, and the others 12 s.

| Links | Gb/s | Outcome | Core-s/GB | Elephant p99 ms |
| --- | --- | --- | --- | --- |
| Plain | 12.5 | 3 of 3 passed | 6.7, 6.9, 6.6 | 70, 83, 74 |
| TLS | 12.5 | Invalid: generator delay 11 ms | 8.7 | 112 |
| TLS | 11 | Failed | 9.5 | 102 |
| TLS | 9.5 | Passed | 9.7 | 99 |

So TLS costs 29% more CPU time, but **its capacity is only about 60% of the 16 Gb/s without it.** The elephants' p99 sets that limit at under half of
the machine's cores: their transfer from the tap takes 21 ms instead of 13, and the slowest ones also wait about 50 ms for their route, as
[moved streams](data-path-cost.md#fourth-pass-what-limits-the-capacity) do. The generator's delay is in the first second, when all its links shake hands.

## Key updates

RFC 8446 allows one AES-GCM key for 2^24.5 records, which a connection of 450 Mb/s sends in two hours. Each socket calls `SSL_key_update` after 2^23 of its own
records, and asks its peer for nothing, so a client that only reads need not write.
