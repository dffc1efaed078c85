# Synchronizing copies of the log

A follower can be new, restarted, stale, partly corrupt, or ahead of a new primary, and a link can be lost at any point.
The log is not a plain sequence either: entries are released in any order, so "send everything after index n" does not
describe what a follower lacks.

## One manifest for every case

Truncating to the last common (epoch, index), as Raft and Kafka do, needs a history without gaps, plus a second mechanism
for a follower that is too far behind. Wiping the follower and copying everything is simple, but destroys what may be
the last good copy, and turns each lost link into a full backfill.

The primary instead sends the index and epoch of its live entries, run-length encoded, and the follower keeps what
matches. A follower that is up to date costs one round trip and no payload. In the simulator, the loss of one of three
nodes with 4,096 partitions takes a survivor at most ten disk writes.

Details that the first design got wrong, all found by reasoning about crashes between two records:

- **When a copy takes the new epoch.** If it did so on receiving the manifest, an old disk could outrank the copy that it
  has not yet caught up with. It keeps its old epoch until it lacks nothing.
- **A missing tail is not a hole.** Otherwise every epoch change would make a complete follower unusable for a moment,
  and a power loss then would leave one copy.
- **Released entries that reappear** on a restarted primary would look like holes in a complete follower. A follower
  that the map lists as complete does not ask for entries below its own committed index.
- **Drops are logged.** An uncommitted entry that is dropped only in memory returns after a restart, below the committed
  index.
- **Sessions, not epochs, scope messages.** A manifest overtakes channel data, so an entry of the previous session in
  the same epoch could arrive out of order and be acknowledged cumulatively.
- **A backfilled entry can arrive after its release.** The follower remembers the releases that commit during a backfill.

## Space on the follower

Credits per primary would never overcommit, but a 64 MiB entry would need a round trip before its first byte, or a false
busy reply. Stopping the channel of a full follower deadlocks, because the releases are behind the data. So primaries
decide on the follower's last report, 11% of the log absorbs their races, and beyond that the follower rejects one
partition's session while the others continue.

The price is that chunks may fill only 60% of the limit.

The first limits were in the wrong order: a follower took data up to 76%, while primaries stopped checkpoints at 72%. A
follower between the two could never be released. The cluster simulator found this; the log's own random tests had not.
Data now stops at 71% and checkpoints at 77%.

## Do the tests find bugs?

1,500 random schedules passed on the first run, which proved little, so eleven bugs were planted one at a time:

| Planted bug | First failing seed, of 150 | Directed test |
| --- | --- | --- |
| The follower acknowledges before its sync | 17 | fails |
| The primary commits before its own sync | 3 | passed; strengthened |
| The manifest comparison ignores the epoch | 42 | fails |
| Holes are not recorded | 18 | fails |
| Drops are not logged | 3 | fails |
| Lost records are ignored at recovery | 120 | fails |
| A backfilled entry survives its release | 88 | none |
| An entry overtakes the queued tail | 12 | none |
| A segment is freed before the commit that emptied it is logged | none | added |
| The checksum has no salt | none | added |
| A partition is acquired without checking its tail | none | The check could not fail, and was removed |
