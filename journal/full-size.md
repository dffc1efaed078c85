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
| 2; CUBIC | 44.8 | 87 | 548; 6,389 (544; 6,343) | 23,010; 30,244 (23,028; 31,811) | 45,229 | 10 |
| 2; BBR | 60.1 | 66 | 70; 727 (68; 611) | 4,300; 11,082 (3,796; 10,531) | 40,266 | 10 |
| The bare program; BBR | 59.2 | | (8.5; 41) | (45; 74) | | |
| The bare program; CUBIC | 59.2 | | (8.1; 41) | (48; 67) | | |
| 2; CUBIC | 46.5 | 77 | 458; 5,926 (445; 5,915) | 21,088; 27,619 (21,387; 27,395) | 53,954 | 8 |
| 2; CUBIC; `static_hash` | 51.2 | 86 | 65; 7,223 (63; 7,195) | 16,011; 30,283 (14,738; 28,541) | 0 | 9 |
| 1; CUBIC | 60.0 | 61 | 50; 348 (48; 332) | 121; 3,636 (106; 1,631) | 35,000 | 12 |
| **1; BBR** | 60.5 | 45 | 44; 291 (44; 286) | 110; 2,918 (108; 2,276) | 27,221 | 13 |
| 1; BBR; one port | 58.5 | 103 | 49; 1,635 (48; 1,402) | 672; 10,011 (535; 8,012) | 38,049 | 14 |

"Took" ends with the last result.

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

## With handovers, grants and restrained moves

The product is `bfdf53c4`, on another set of machines. It also has hedging, a window of three decode shards per reassembly shard, and credit that follows the round trip; their gains were not measured apart.
Rows are in the order of the runs. The bare program ran after the second and the fourth, once with each congestion control. No result was lost, repeated, reordered or wrong.

| TCP | Gb/s | Took, s | Healthy sites | Small p50; p99, ms (healthy) | Elephant p50; p90; p99, ms (healthy) | Refused | Moves of streams; of partitions; handovers | Map versions per s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| CUBIC | 60.0 | 45 | 35 | 29; 123 (28; 114) | 63; 267; 10,492 (62; 176; 3,467) | 0 | 4,490; 2,129; 11 | 0.7 |
| BBR | 59.8 | 47 | 31 | 33; 177 (32; 172) | 77; 3,834; 10,360 (72; 2,294; 10,554) | 0 | 6,686; 2,256; 54 | 1.45 |
| BBR | 60.0 | 48 | 31 | 36; 159 (35; 156) | 81; 3,240; 16,201 (76; 5,072; 17,526) | 0 | 5,338; 2,487; 18 | 0.9 |
| CUBIC | 59.4 | 55 | 32 | 34; 171 (32; 153) | 74; 6,184; 18,287 (67; 1,067; 6,580) | 0.008% | 9,505; 3,551; 29 | 1.2 |
| CUBIC | 59.2 | 87 | 32 | 34; 224 (33; 217) | 78; 10,807; 33,729 (72; 8,501; 37,478) | 0.076% | 11,722; 5,248; 56 | 1.6 |
| CUBIC, TLS | 60.0 | 54 | 33 | 46; 233 (45; 228) | 91; 7,392; 20,122 (82; 1,976; 13,820) | 0.067% | 8,278; 3,168; 75 | 2.9 |
| The bare program; CUBIC | 59.7 | | 30 | 8.5; 58 (7.7; 34) | 35; 74; over 2,000 (32; 53; 379) | | | |
| The bare program; BBR | 59.7 | | 30 | 8.5; 64 (7.7; 35) | 37; 91; over 2,000 (34; 58; 1,017) | | | |

**CUBIC stays the default.** BBR's two runs lie within the range of CUBIC's three, and the bare program is no better with it. BBR's clear gain came only with saturated decode machines.

| Where the time went, with the defaults | The best run | The worst run |
| --- | --- | --- |
| **It took**; the limit is 41 s | **45 s** | **87 s**; 44 chunks missed the drain timeout |
| Tap machines finished: half; 90%; last | 40; 40; 45 s | 40; 46; 86 s |
| Ingress and reassembly | 46; 46; 47 s | 69; 76; 86 s |
| Decode; sink | 46; 47; 47 s, and 46; 46; 46 s | 69; 81; 84 s, and 47; 64; 65 s |
| Ingress machines: computing; in the kernel; tunnel; withheld; idle | 6; 5; 28; 9; 53% | 6; 5; 27; 10; 51% |
| Decode machines | 9; 5; 44; 4; 38% | 9; 5; 43; 8; 35% |
| Sink machines | 7; 7; 42; 9; 36% | 8; 7; 42; 7; 36% |
| Packets per second of an ingress; a decode; a sink machine | 12,000; 17,000; 16,000 | 13,000; 17,000; 15,000 |
| A typical small chunk waits, ms | 10 at and from its tap, 5 and 6 for the two backups, 5 for delivery, and under 2 per other hop | 11, 6 and 7, 6, and 2 |
| The slowest 1% of small chunks, ms | 148 for admission and the log, 99 for the backup, 78 at and from their taps | 358 at and from their taps, 105 for a route, 77 for the backup |
| The slowest 1% of elephant chunks | 11 s at their taps | 41 s at their taps |
| Why the last were last | A slower machine: the two worst elephants' taps lost 1.0 and 1.7 cores | A slower machine: three of the four holders that one elephant tried lost 0.7 to 2.1 cores |

The traffic of moves keeps most nodes above 20 Mb/s until the runner stops them, so only the taps' row shows the tail.

What stands in the way:

- **An elephant leaves a starved primary too late.** On primaries that lost 0.9 to 1.4 cores, elephants ran at 180 to 400 Mb/s for 9 to 17 s of their input. They then catch up at only 500 to 900 Mb/s against 450.
- **The next holder is not chosen by its speed.** One elephant returned twice to a machine that lost 1.8 cores, and got a further one that lost 2.1.
- **A starved tap makes its elephant rotate in vain,** and a change of primary often adds 1 to 2 s to its lag.
- **Moves do not end.** 4,500 to 11,700 streams and 2,100 to 5,200 partitions move from second 20 on. No run of this build measured their absence.
- **The warm-up is worse than these figures.** The p99 of a single second reached 1.6 s in the best run.

**The failure.** At 25 s, the leader and the first node of every role were paused for good, with their sockets left open; the machines' kernels kept running. Unaffected streams kept 95% of their throughput: small
streams 99%, and elephants 79%. No small chunk that was due after the failure took over 2.9 s, so the longest stall of 6.7 s came before it. Elephants stalled for at most 3.1 s. Full replication took 23 s, against the scenario's 10.

**On disks,** `scale/rated_200_disks` delivered its 18 Gb/s. The healthy sites' small streams had a p50 of 31 ms and a p99 of 185, and their elephants a p90 of 120.

## With jitter in the windows, and handovers by measured speed

The questions were whether [those changes](handovers.md#why-elephants-stayed-for-9-to-17-s) close the gap to the bare program, and what machines that really go silent cost.
The product is `d40a5bbb` with those changes, so it lacks the restraint of moves in `ec7d5420`, and has no link-time optimization. These machines were slower than the earlier ones: some lacked AVX-512, and the bare program's p99 was 53 to 64 ms
instead of 34. So only the last row compares with the others. It ran once, last, and also has two other changes to link credit and checkpoints. The bare program ran after each of the first three.

| Run | Gb/s | Took, s | Healthy sites | Small p50; p99, ms (healthy) | Elephant p50; p90; p99, ms (healthy) | Moves of streams; of partitions; handovers | Map versions per s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Defaults | 61.1 | 43 | 31 | 44; 347 (43; 359) | 139; 3,181; 9,683 (123; 3,402; 9,942) | 6,844; 2,084; 129 | 1.05 |
| Defaults | 60.2 | 53 | 31 | 40; 195 (39; 188) | 97; 3,845; 13,217 (87; 2,078; 4,806) | 8,826; 2,419; 98 | 0.5 |
| Defaults | 60.6 | 45 | 28 | 43; 245 (42; 245) | 102; 3,318; 10,979 (103; 2,521; 11,382) | 5,915; 2,254; 110 | 0.9 |
| TLS | 60.5 | 56 | 29 | 58; 397 (57; 364) | 183; 4,918; 20,644 (155; 3,528; 14,404) | 9,961; 3,867; 196 | 0.55 |
| The bare program, three runs | 59.3 to 60.0 | | 26 to 30 | (9.8; 58) | (39; 64; 327) | | |
| Without these changes | 58.5 | 54 | 28 | 52; 669 (50; 668) | 257; 9,640; 23,452 (143; 6,886; 23,927) | 12,546; 3,600; 115 | 4.2 |

A rate above 60 Gb/s is a backlog of the warm-up that drains. On another set of machines, an earlier form of the changes with the earlier controller gave 30; 128 ms and 67; 174; 1,765 ms at the healthy sites.
`bench/profile_machines.py` made the next table. The samples of the ingress, feature extraction and classification machines were lost.

| Where the time went | The first run | The second run |
| --- | --- | --- |
| **It took**; the limit is 41 s | **43 s** | **53 s** |
| Tap machines finished: half; 90%; last | 41; 41; 43 s | 40; 41; 53 s |
| Decode; sink | 45; 45; 45 s for both | 51; 54; 54 s, and 40; 43; 52 s |
| Tap machines: computing; in the kernel; tunnel; withheld; idle | 3; 4; 22; 9; 62% | 3; 4; 23; 8; 63% |
| Decode machines | 9; 6; 41; 16; 28% | 9; 5; 42; 14; 29% |
| Sink machines | 7; 7; 45; 11; 29% | 7; 7; 46; 10; 30% |
| Packets per second of a tap; a decode; a sink machine | 11,000; 14,000; 12,000 | 11,000; 16,000; 12,000 |
| A typical small chunk waits, ms | 14 at and from its tap, 6 and 11 for the two backups, 4 for delivery, and 3 or 4 per other hop | 13, 5 and 10, 4, and 3 |
| The slowest 1% of small chunks, ms | 420 at and from their taps, 180 for admission and the log, 84 for the backup | 109, 39 and 85, and 24 for a route |
| A typical elephant chunk, ms | 63 at and from its tap, 28 and 14 for the two backups | 44, 17 and 12 |
| The slowest 1% of elephant chunks | 10 s at their taps | 14 s at their taps |

**Why the last were last** was traced in the third run: slower machines. Two of its six latest elephants had a tap that lost a core or more. Three tried in turn the same neighbors, which lost 1.7, 0.7 and 1.8 cores.

What stands in the way:

- **An elephant needs two fast machines among three neighbors, and is not alone there.** It now leaves a primary after 2 to 4 s, but one reached a healthy holder only as its seventh primary, and then drained at 1,170 Mb/s.
  The bare program splits each chunk over both followers, keeps the elephants' machines nearly free of other streams, and replaces a holder after 2 s.
- **Slow hops without steal time.** Three quarters of the small chunks over 100 ms waited longest at a machine that lost under 0.6 cores, most often for the backup, which the trace names by its primary.
- **Moves still do not end,** and an elephant's own route moves add 90 to 220 ms.
- **A tap machine that loses over 2 cores cannot send its small streams either.** In one run they stalled for up to 26 s.

**The failure.** At about 25.5 s, the network cut off the leader's machine and the first of every role. Nothing was lost, the longest stall was 5.7 s, and the slowest 1% of the small chunks of that second took 1.4 s.
Unaffected streams kept 91% of their throughput: small streams 99%, and elephants 68%, whose backlogs also grow without a failure. Every partition had two complete copies 7 s later.
A second gap of 2.3 s, of unknown cause, ended 13.4 s after the runner's record of the fault at 24 s, and fails the scenario's 10 s. The earlier 23 s was also the end of the last such gap, whatever its cause.

## With fresh candidates for lagging elephants

The questions: do [these changes](lagging-elephants.md) shorten the elephants' tail on real machines as they do in the simulator, and does the
[deferred repair](failover-stalls.md) keep the replication limit at this size? What do all moves gain over `static_hash`?

The product is `85b99e54` with both changes, link-time optimization and no profile. It lacks the later changes to admission and for sudden elephants, and the rules for idle roles, searches and new leaders in the second journal.
The machines were as contended as the previous ones: ingress lost a median of 0.2 cores, and 0.8 at the 90th percentile. The bare program ran after each of the first three runs. No result was lost, repeated, reordered or wrong.

| Run | Gb/s | Took, s | Healthy sites | Small p50; p99, ms (healthy) | Elephant p50; p90; p99, ms (healthy) | Moves of streams; of partitions; handovers | Map versions per s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Defaults | 59.8 | 55 | 28 | 33; 215 (32; 136) | 71; 452; 19,636 (68; 201; 1,934) | 2,744; 1,590; 52 | 1.1 |
| The bare program | 59.7 | | 30 | (8.5; 35) | (35; 128; 1,122) | | |
| Defaults | 59.7 | 52 | 29 | 33; 142 (32; 120) | 71; 834; 16,407 (67; 145; 3,075) | 3,126; 1,512; 41 | 0.5 |
| The bare program | 59.2 | | 28 | (9.4; 45) | (43; 82; 1,122) | | |
| Defaults | 59.7 | 58 | 33 | 32; 130 (31; 119) | 64; 166; 20,550 (61; 113; 701) | 4,264; 1,287; 62 | 0.5 |
| The bare program | 59.3 | | 33 | (8.5; 41) | (37; 67; 1,238) | | |
| `static_hash`; it refused 0.8%, and 569 chunks missed the drain timeout | 54.1 | 93 | 34 | 36; 367 (35; 348) | 9,104; 40,610; 56,662 (7,733; 40,836; 56,809) | 0; 1,030; 0 | 1.6 |
| TLS | 59.8 | 53 | 35 | 35; 132 (35; 117) | 72; 1,238; 19,250 (68; 127; 953) | 3,998; 1,735; 49 | 0.5 |
| Disks, at 18 Gb/s | 18.0 | 41 | 35 | 25; 72 (25; 72) | 31; 50; 101 (30; 47; 86) | 242; 408; 17 | 0.5 |

| Where the time went | The first run | The third run |
| --- | --- | --- |
| **It took**; the limit is 41 s | **55 s** | **58 s** |
| Tap machines finished: half; 90%; last | 40; 40; 55 s | 40; 40; 57 s |
| Ingress and reassembly | 49; 54; 57 s | 49; 56; 59 s |
| Decode; sink | 53; 54; 55 s, and 40; 40; 55 s | 53; 57; 57 s, and 40; 41; 57 s |
| Tap machines: computing; in the kernel; tunnel; withheld; idle | 3; 4; 21; 9; 63% | 3; 4; 21; 8; 64% |
| Ingress machines | 5; 5; 29; 9; 51% | 5; 5; 29; 9; 51% |
| Decode machines | 9; 5; 42; 7; 37% | 9; 5; 41; 9; 36% |
| Feature extraction machines; classification is alike | 6; 5; 38; 9; 43% | 6; 5; 39; 12; 37% |
| Sink machines | 7; 7; 42; 9; 35% | 7; 7; 43; 7; 36% |
| Packets per second of a tap; an ingress; a decode; a sink machine | 13,000; 12,000; 14,000; 13,000 | 13,000; 12,000; 16,000; 14,000 |
| A typical small chunk waits, ms | 11 at and from its tap, 5 and 7 for the two backups, 4 for delivery, and 2 per other hop | 11, 4 and 7, 3, and 2 |
| The slowest 1% of small chunks, ms | 959 at and from their taps, 73 for admission | 187, and 252 for admission and the log, 80 for the backup |
| A typical elephant chunk, ms | 33 at and from its tap, 13 and 9 for the two backups | 29, 9 and 8 |
| The slowest 1% of elephant chunks | 21 s at their taps | 22 s at their taps |
| Why the last were last | A slower machine: the latest elephants' taps lost 2.0, 1.2 and 0.6 cores | The same: 1.7, 0.8 and 1.0 cores |

**The failure.** The network cut off the leader's machine and the first of every role, between 24.2 and 26.3 s. Nothing was lost, and unaffected streams kept 98% of their throughput: small ones 99.7%, and elephants 92%.
Every partition had two complete copies at 31.2 s. The longest stall of the run was 4.9 s, within P3 but over that scenario's 3 s.

What is still missed:

- **The small streams' p99** is 2.7, 2.9 and 3.9 times the bare program's, against a limit of 3, and 19 to 36 ms over the goal of 100 ms. The median takes 32 ms over nine hops, whose tunnels use 40% of the light machines, and the bare program has two hops.
- **The elephants' p99** is 0.7 to 3.1 s, and the bare program's 1.1 s. 5% of their chunks still wait at a healthy tap while other holders are tried, which takes 2 to 3 s for each.
- **The first run had 1.1 map versions per second,** against a limit of 1. I did not find out why.
- **The controller** has 7,200 lines, against a goal of 5,315. Without its moves and the handovers the load is not delivered, as `static_hash` shows; its single rules were not measured against their absence here.
