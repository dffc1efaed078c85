# The main job on 200 machines

## Questions

One machine cannot answer these, because its nodes share its cores and its loopback interface.

1. With shared hosts and three holders, does `rated_200` carry 60 Gb/s, and how far is it from a bare program of the same shape on the same machines?
2. Where do the slow chunks wait, and why do the last machines finish last?
3. Is CUBIC or BBR the better default? Are two shards per ingress and reassembly node better than one on four cores?
4. Do the moves of streams and partitions beat their own absence?
5. What do TLS, and the silent failure of one machine of every role, cost at this size?

A tenth of the layout (`scale/rated_20`) comes first, to test the scripts.

## Machines and method

Each node has its own virtual machine, as in [the manual](../docs/scaling.md). Traffic passes through a user-space tunnel on the machine's own cores, with packets of up to 60 kB
and an idle round trip of 2 ms. One TCP connection carried 0.1 to 2.1 Gb/s (median 0.8), and the host withheld up to 2.2 of a machine's four cores (median 0.15).
Logs were on tmpfs, so no time is spent on disks. The build has link-time optimization, and no profile.

The limit is a bare program on the same machines: two bulk hops, three holders, hedged copies and moves among the holders, with 1 ns of work per byte and no later stages.
A machine has finished when its traffic falls below 20 Mb/s. Shares of time come from `/proc` and cover seconds 10 to 40; "tunnel" is all CPU time outside the node's processes.
The chunks' waits come from `--waits`. Latencies are those of the chunks that are due from second 20 on.

## Before handovers and grants

The product is `a98b4a5f`. Each row is one run, in this order, on one set of machines. No result was lost, repeated, reordered or wrong.
"Healthy" are the 30 to 37 sites whose tap machine lost under 0.5 cores.

| Shards per node; TCP | Gb/s | Took, s | Small p50; p99, ms (healthy) | Elephant p50; p90, ms (healthy) | Stream moves | Map versions per s |
| --- | --- | --- | --- | --- | --- | --- |
| 2; CUBIC | 44.8 | 95 | 548; 6,389 (544; 6,343) | 23,010; 30,244 (23,028; 31,811) | 45,229 | 10 |
| 2; BBR | 60.1 | 75 | 70; 727 (68; 611) | 4,300; 11,082 (3,796; 10,531) | 40,266 | 10 |
| The bare program; BBR | 59.2 | | (8.5; 41) | (45; 74) | | |
| The bare program; CUBIC | 59.2 | | (8.1; 41) | (48; 67) | | |
| 2; CUBIC | 46.5 | 88 | 458; 5,926 (445; 5,915) | 21,088; 27,619 (21,387; 27,395) | 53,954 | 8 |
| 2; CUBIC; `static_hash` | 51.2 | 95 | 65; 7,223 (63; 7,195) | 16,011; 30,283 (14,738; 28,541) | 0 | 9 |
| 1; CUBIC | 60.0 | 69 | 50; 348 (48; 332) | 121; 3,636 (106; 1,631) | 35,000 | 12 |
| **1; BBR** | 60.5 | 54 | 44; 291 (44; 286) | 110; 2,918 (108; 2,276) | 27,221 | 13 |
| 1; BBR; one port | 58.5 | 110 | 49; 1,635 (48; 1,402) | 672; 10,011 (535; 8,012) | 38,049 | 14 |

"Took" ends when the runner has seen the last result and has collected the nodes' records, which adds about 8 s.

| Where the time went | 2 shards; CUBIC | 1 shard; BBR |
| --- | --- | --- |
| **The last machine finished after**; the limit is 41 s | **81 s** | **46 s** |
| Tap machines finished: half; 90%; last | 56; 62; 76 s | 40; 40; 43 s |
| Ingress and reassembly | 69; 73; 80 s | 45; 46; 46 s |
| Decode; sink | 77; 81; 81 s, and 66; 75; 76 s | 46; 46; 46 s for both |
| Ingress machines: computing; in the kernel; tunnel; withheld; idle | 7; 7; 31; 7; 48% | 6; 6; 31; 9; 47% |
| Decode machines | 10; 7; 45; 21; 17% | 10; 6; 46; 18; 19% |
| Sink machines | 8; 6; 44; 5; 37% | 8; 6; 43; 6; 36% |
| Packets per second of an ingress; a decode; a sink machine | 16,000; 31,000; 16,000 | 15,000; 24,000; 15,000 |
| A typical small chunk waits, ms | 238 before and in decode, 42 for a route, 42 at and from its tap, 38 before feature extraction | 13 at and from its tap, 10 before and in decode, 8 and 5 for the two backups, 6 before feature extraction |
| The slowest 1% of small chunks, ms | 4,983 at their taps, 2,907 for a route, 1,214 in decode | 2,094 at their taps, 640 for admission and the log |
| Why the last were last | Waiting for decode, whose machines were saturated | Elephants behind a primary that lost 0.7 to 2 cores, or on a tap's path of 100 to 350 Mb/s |

- **Packets cost more than bytes or code.** The tunnel takes about 35 us per packet on a decode machine, whatever its size. Each reassembly shard feeds all twelve decode shards, so a link
  carries 9 to 18 chunks per second, and nothing is batched. With 280 reassembly shards the decode machines saturate: their round trips rise to 30 to 90 ms.
- **The remedies then make it worse.** All decode shards are equally slow, yet they were ejected 1,046 times even in the best run. Without any move, the typical chunk takes 65 ms instead of 458.
- **A backlog drains slowly.** Elephants with 3 to 5 s of backlog in the log advanced at 470 to 780 Mb/s, against 450 offered.
- **One shard per node is better,** because it halves the links, and no shard is more than a third busy. The `rated_*` scenarios now have one.
- **Wrong guess: the first run on new machines is slow because their memory is cold.** Its repetition was as slow.
- **Wrong guess: one port saves packets.** Elephants then have one connection per hop, and fall behind.
