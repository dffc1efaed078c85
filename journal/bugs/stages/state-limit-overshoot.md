# Stage state exceeds `worker.state_limit_bytes` many times over (open)

**Found by** a model tester, as a lead. A model developer reproduced it on real processes, with one stage node and a limit of 16 MiB:

| Streams that start together | Growth per chunk and stream | Peak state |
| --- | --- | --- |
| 6 or 12 at 1 Mb/s, with the test plugin | 1 MiB | 47 and 51 MiB |
| 40 of those | 1 MiB | 147 MiB |
| 8 address scans, with the built-in stages | About 43 MiB | 523 to 741 MiB |
| 1 of those | The same | 87 MiB |

The promise is that state above the limit causes shedding or busy replies, and it did, apart from the single stream and a burst that ended within a second. The limit is no cap, which the manual did not say.

**Cause.** State is known only after a chunk is processed, and an accepted chunk is never refused. A route is shed no sooner than 1 s after it has opened, and only once its accepted chunks have
results. The oldest route is never shed. So the excess is what all streams add in that time, whatever the limit is.

**Not attempted.** A shard above its limit could process only its oldest route. The others could then not reach the checkpoint that lets them leave, so they would have to be reset and replayed, and
routes that wait at different stages could block each other. That changes load control.

**Tests.** `StreamsThatStartTogetherStayNearTheLimit` is expected to fail; `StreamsThatStartInTurnStayNearTheLimit` is its control.
