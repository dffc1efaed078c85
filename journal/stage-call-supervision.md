# Supervising stage calls

## Problem

A call had about 1.3 s in the node, set by the slow-hop detector, and 800 ms in the child process, set by the link timeout
because the shard blocked on the child. A valid call of 900 ms was therefore quarantined after a node failure, and one of
1.4 s without any. Suspects were inferred from lost links, and only for chunks, so a crash in `write_snapshot` ended all
three nodes of a stage. One child served all streams, and a child that the OOM killer ended counted as the chunk's fault.

## Who reports a crash

| Option | Result |
| --- | --- |
| Infer suspects from lost links (before) | Cannot tell a lost machine from a poison chunk, or name a call outside a chunk |
| A parent process that reads shared memory | Not built. It also sees `_exit` and the OOM killer, but the node's sockets close first. Ingress reroutes within 20 ms, so the report races the next crash. It also needs its own map and credential. |
| A signal handler that holds the thread while the agent's thread reports | Chosen. The sockets stay open until ingress has logged the report. A crash that breaks the reporting thread too loses the report, so the hold is bounded by 5 s. |

`exit` is held in the same way, through `atexit`. A crash in a thread that the stage started names the calls of all
shards, because nothing says which one it served.

## What counts as time

Wall time would change results on a paused or starved machine. CPU time alone misses a deadlock. The limit counts CPU time
plus the sample intervals at whose end the thread sleeps, and at most 200 ms per sample, because a guest kernel can charge a
pause of the machine as CPU time. The node and the child use the same class. The report of a slow call counts samples
instead: it must come before the link timeout, also on a starved machine, and a needless one costs only a reroute.

A limit per call does not bound a turn. One turn can hold 32 empty chunks, so calls of 400 ms each would silence a shard
for 12 s without a report. A turn now ends when the watchdog has sampled the shard. Likewise a call that returns without
progress would be repeated forever within the limit, so it counts as a failure.

## One child per route

A shared child is cheaper, but one stream's crash or hang then fails or delays another's call. A child with a trivial
stage starts in about 3 ms (the sandbox tests), plus the time of the stage's factory. `worker.max_sandbox_count` bounds the
count. The runner makes the same calls in both cases, and only continues later for a child; running the whole runner in the
child would have needed a second implementation of credits.

## Cost

Callgrind, a forwarding stage, one 17 KB chunk of three calls per turn, `-O2 -flto`: 1,535 instructions per chunk before,
1,995 after. That includes publishing the calls, the contract checks and reading the state size. It is roughly 0.1 µs, beside
about 55 µs for an unbatched hop. The shard no longer visits every route once a second to sum their state.

## Two builds of a plugin

`RTLD_LOCAL` was assumed to separate two builds. It does not: GCC emits inline variables as `STB_GNU_UNIQUE`, and the second
build used the first one's. `dlmopen` allows 15 plugins and gives each its own C library, whose heap the stage interface
would mix. `-fno-gnu-unique` works, but only if every author knows it. So each plugin after a process's first is loaded from
an in-memory copy in which those symbols are weak.
