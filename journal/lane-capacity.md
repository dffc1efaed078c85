# A lane for 1 Gb/s of real traffic

## Problem

With 128 MiB of state, a lane evicted established flows from 150 Mb/s on. The input repeats four short public captures, so 3,000 TCP connections per second and Gb/s never close,
beside 4,200 UDP flows. Each stays for the timeout of 300 s. With 1 GiB, a cluster's results paused for 1 to 4.6 s again and again: a snapshot copied the whole
table in one call, at 340 bytes and about 1 µs per flow, and the default log could not hold it.

## Options

| Option | Verdict |
| --- | --- |
| Raise `max_state_bytes` to 1 GiB | The other shares grow too, and fill: the snapshot had 180 MB after 16 s. Only the flows' share rises. |
| Checkpoints that hold only what has changed | The log must keep a chain, so its space accounting, restores and the sandbox change too. It saves bytes, but a full snapshot still ends each chain. |
| A compact form for idle flows | A snapshot would still take over 100 ms, and every rule about a flow gets a second case. |
| `fork`, and copy on write | A node has threads and gigabytes of pooled buffers. |
| **Write the same snapshot in steps, between chunks** | Chosen. A flow that changes before its turn is serialized early, so the bytes equal those of one call. No format or protocol changes. |

A step has 4,096 flows. The plugin interface fixes the layout of `StreamProcessor`, so the two methods are a second base class, for built-in stages only.

The default ingress log rises from 1 to 4 GiB. Otherwise the default limits would let one stream outgrow it, and its tap would wait where flows were evicted before.
Only 1 GiB of it is preallocated: with all of it, four small clusters that started together on one busy disk had 40 GB to write, and were not healthy within 20 s.

## Measurements

At 1 Gb/s of packet time, with default settings:

| After | State of `reassembly`, of 944 + 32 MiB | Its snapshot |
| --- | --- | --- |
| 48 s | 294 MB | 131 MB |
| 192 s | 615 MB | 273 MB |
| 336 s, beyond the timeout | 815 MB | 362 MB |

No flow is evicted. The limits on buffered bytes still apply, and are reported as `stream.buffer_evicted` and `decode.buffer_evicted`. Without its limit of 32 MiB, `decode`
would keep the unfinished messages of the connections that never close, and add 500 MB to each checkpoint.

A local cluster on three cores, which builds also used, took that traffic from a pipe at up to 1 Gb/s. It evicted no flow in 42 GB, and its ingress logs reached 71%. But the stream moved after
70 s, the restore took over 500 ms, and the watchdog isolated it. An isolated stage writes its snapshot in one call, so results then paused for 0.9 s at every checkpoint, 3 s apart. Now a
restore of over 64 MiB names no stream to the watchdog. In 20 GB with one failover, the pauses over 0.3 s fell from 23 to 8 a minute, and two periods of over 20 s with over 500,000 flows had none.

**What remains.** A restore is still one call. The longest pauses, 2 to 5.5 s, came with moves and the failover; the shorter ones were not traced. A restore beyond the link timeout, twice
in a row, still isolates the stream.

**On an idle machine, checkpoints stall nothing.** One lane took 8 GB of that traffic. Its longest pause between results, before the stream's end, was under 0.15 s at 1.5 Gb/s, and 0.13 and 0.28 s at 1.9 Gb/s beside another cluster.
A third such run, the first on a cold machine, did not finish within 50 s and has no figure. These runs had no failover, so the pause of a restore remains.
