# OP1: renamed nodes deleted both copies

**Found by** a model tester. The sinks restarted under new names after a full stop, and 42 to 47 of 50 unread results
were gone.

**Cause.** A shard dropped an unlisted copy if the map showed two complete holders. The first map after a stop still
shows the ended processes as complete.

**Fix.** A renamed node now refuses its log ([ST1](st1-op2-foreign-log.md)). Independently, these are all the places
that remove stored entries:

| Place | Condition |
| --- | --- |
| `CopyDropper`, a whole copy | New: both listed processes answer this shard directly that their copy is intact, in the map's epoch, up to this copy's committed index |
| `Follower`, entries that a manifest lacks | New: the manifest reaches the follower's committed index, and the copy is of the map's history |
| `Primary::start_epoch`, the copy's epoch | New: the copy is of the map's history |
| `Restorer::adopt_later_history` | Unchanged: only an uncommitted tail, for an offer of a later history |
| `Restorer`, corrupt entries | Unchanged: released, never committed, or given up by the operator |
| Recovery, files | New: a read error no longer frees a file ([ST4](st4-read-error-at-start.md)) |
| `PayloadReader`, extents | New: not during an outage of the device ([ST5](st5-unreadable-disk.md)) |

A proof through the controller was rejected, because the wrong map is the controller's. A copy that contradicts the
holders reports its position, and the controller declares the partition lost. Merely keeping it would not do: the
holders' indexes pass its own in time. `cluster recover` then merges it.

**Limit.** A sink's indexes jump after a start from disks. An unlisted sink copy that is later than the winner of that
comparison, and returns only after it, is therefore not recognized by its index. It is recognized by its keys: a release
takes all earlier entries of a key, so a holder that has an earlier one, and lacks the copy's newest, never had that.
The copy stays hidden if the holders have released those earlier entries too. Storing the winner's last index in the map
was rejected, because the next start from disks overwrites it. Beside two holders with entries, such a copy is
[reported, and no longer a loss](../restore/ro3-diverged-copy.md). [Branches](../restore/rz3-abandoned-branch.md) have since replaced the keys.

**Failed attempt.** The holders first read every moved partition from the device at full speed. On 40 MB/s disks that
took about half of the reads from an exporter, while the waiting copies filled the logs: streams stalled for 35 to 60 s.
The reads now have the scrubber's rate, and a shard above half of its capacity asks for a proof without them.

**Cost.** After a move, both holders read the partition once, and the old copy's space is freed that much later. It
stays while one of them is unreachable.

**Tests.** `ObsoleteCopyTest`, `ContradictedMapTest`.
