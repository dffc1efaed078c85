# Routes, accept marks and checkpoints

## Problem

A result must commit exactly once although ingress forwards a chunk before it is accepted, and any node on the route may
fail. The starting design sent accept marks along the route and progress on a separate path, and replayed at once after
a route opened.

## Options

These were chosen by counting messages and cases, not by measuring both.

| Question | Options | Choice and reason |
| --- | --- | --- |
| Path of the accept mark | Along the route: five more messages per chunk, about 1 ms behind the data, so they never share its frames. Direct: one. | Direct, as a reply on a feedback channel that the sink opens for the route. The channel ties a mark to its stream epoch, so no mark can arrive early or apply to another epoch. |
| When the sink fences an epoch | Only before a quarantine; or on every route open. | Always. It costs one small entry per route, creates the stream's entry, and leaves one code path. |
| When replay starts | With the route open; or after the sink has attached. | After. It costs one round trip, and a sink that is failing over no longer makes ingress replay the same bytes repeatedly. |
| Result format | Binary, rendered by the consumer; or JSON Lines from the last stage. | JSON Lines. Results are 1.4% of the input, and plugins and other languages need no decoder. A flood of one-packet flows expands twelvefold. |
| Bytes that wait for a route's credit | Slow the tap; always read them back from the log; or cache them. | A droppable cache. Slowing the tap would tie acknowledgments to the stages, and the log cannot be read before the chunk is complete. |
| Finding a poison chunk | A crash handler that names it; or isolating whatever was in flight. | Isolation. It also covers hangs and SIGKILL. It costs one node and a few calls to a child process per rerouted stream. |

## What was wrong at first

The simulator found these in the first version; none delivered a wrong result.

- Poison chunks in two stages ended each other's routes for ever.
- A checkpoint that the log refused caused barriers without pause.
- Checkpoints larger than the chunks that they release filled the log.
- A partition between only an ingress and a sink node stalled streams indefinitely, because the feedback channel is direct.
  Ingress now reports itself as impaired.
- Quarantined chunks could fill the log, and nothing deleted them.

## Flaws that remain

- A stream's accept mark and progress need a link from each sink shard to each ingress shard with which it shares a
  partition. See [scale](scale.md).
- A tombstone in the sink expires after a day of running time. An ingress primary that was paused for longer than that,
  with a route open, could repeat the stream's results.

## Large results and the progress timeout

32 streams of SYN flood, each one 3 MB chunk with a 35 MB result, stalled a local cluster on two cores. Only a committed
result counted as progress, so every route was rerouted after 4 s and then 8 s, and the stages started again. After 20 s,
half of the results had arrived. The sink now also reports progress once a second while a result arrives, and all had
arrived after 16 s (one run each). Results that arrive within a second cause no further message.

Unfinished results also hold log space. With 300 MB sink logs and a consumer, the same load stood still for 8 s at "the
sink's log is full" and was 87% done after 40 s. In the simulator, 30 streams with 8 MB results and 64 MiB sink logs stalled for good:
24 results never arrived, because each waited for the space that the others held. A result that cannot grow for 1 s, or up
to 9 s for one as large as the log, is now abandoned and its stream rerouted. All then arrive. A log that is full of unread
results causes one such reroute per stream that was in the middle of a result.
