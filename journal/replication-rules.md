# The rules of commits, elections, handovers and restores

[The manual](../docs/replication.md) explains the model. This is each rule of 0.4.0, with its threshold and the reason for it.
[Three holders](three-holders.md), [handovers](handovers.md), [hedging](hedging.md) and [keeping copies](copy-safety.md) have the options and measurements.

## Dropping a copy

A shard does not drop an unlisted copy on the map's word. It asks the primary and the backup for a proof. Each answers only if its
disk works, and its copy has every payload, has no known damage and reaches the asker's committed index. While the asker uses less than half of its
capacity, each first reads the partition's payloads from its device, at 4 MiB/s.

Nor does a follower answer a manifest that lacks its committed entries. A copy that shows such entries in either way stays unchanged.

## Commits

The primary sends each fragment of a payload to its disk and to the backup as it arrives, and then the entry's descriptor with the
next index. The standby gets descriptors in batches. **An entry commits when the primary and one follower have synced it with its
payload.** Acknowledgments and commits are cumulative. The messages are in `src/replication/messages.h`.

| Signal | The primary | Reason |
| --- | --- | --- |
| An entry is uncommitted after three times the shard's usual commit delay, and at least 15 ms | Sends its payload to the standby too, as a **hedge**, within 10% of its bytes. The first follower to sync it commits it. | A short pause of a backup is over before any other remedy could start. |
| The backup's link closes, its disk fails, or it owes an answer and makes no progress for 0.3 s beyond four times its usual delay | Commits through the standby. The backup gets its payloads from the disk. | A backup that is only slow may show the primary's own overload, which a substitute would worsen. |
| The backup has made progress for a second | Commits through it again. If it is still behind, the two followers [exchange their duties](../docs/replication.md#handovers) instead. | It could not catch up while the ports also carry a copy for the standby. |
| A standby uses half of its capacity | Lets it discard the payloads that the backup has. | |
| A follower that is not awaited falls 4,096 entries behind | Ends its session, and synchronizes it again later. | |

A new term, a lost link and a change of a standby's duty each start a synchronization:

1. The primary sends a manifest: the index and term of each live entry.
2. The follower drops the entries that are not in it or are corrupt, and lists those that it lacks. Those below its last index
   are its **gap**, which it records on disk, because a copy with a gap must never lead.
3. Uncommitted and new entries go first, so commits resume after two round trips. The follower stores the term once it has this **tail**.
4. Committed entries are **backfilled** on a second channel. The primary then reports a full holder as synchronized.

Such bulk work has a budget per iteration of the event loop, so a large log does not delay live traffic.

## Elections

The controller decides who holds a partition, and numbers each decision with an **epoch**. The holders decide who leads, in
**terms**: the 1,024 values from an epoch up to the next, each of which belongs to one holder. The map's first holder campaigns at
each new epoch. The backup campaigns when the primary has been silent for 0.5 s or disconnected for 0.2 s, and the standby 0.2 s later. Both wait up to 2 s
longer for a primary that has recently returned from a silence. A voter that still hears its primary refuses, and a full holder that can
campaign itself ignores a standby for 2 s.

A candidate asks all listed nodes to **promise** its term, after which they acknowledge no lower one. It needs one of two quorums,
judged by the listing with which it began:

| Quorum | Why it is safe | Then |
| --- | --- | --- |
| All listed nodes but one. One that has restarted counts as silent. | A committed payload is on two listed nodes, so the quorum has one of them. No earlier primary is left with a follower. | The candidate takes the log with the highest (term, last index), and fetches absent payloads from any voter. It drops the tail from the first entry that has no payload anywhere and that no later one releases. |
| The present primary, and one of its followers that has promised no other shard since | Every quorum of a successor has one of the two. | It continues with its log and its writers. |

A voter whose commits take over 0.3 s, as with a stalled disk, counts as silent if the others make a quorum within that time.
A voter sends entries on the link that it uses as a primary, because streams would stall during a new one's handshake.
Promises are not stored, because a restarted process has a new incarnation, which only a later epoch lists.

A replaced primary redirects its taps and routes. Clients and last stages that get no answer [ask the other holders](../docs/protocol.md#locator-service-9),
so a failover needs neither a controller nor etcd. The winner also reports to the controller, which makes it the first holder. If that
has not happened after 5 s and the former primary is back, that one takes the partition again.

## Handovers

A primary times the acknowledgments on each link. A delay on most links, or on its own disk, is its own, and each shard tells
its primaries that figure. A delay counts from 12 ms, against an alternative that is three times faster. It must have outlasted the
remedy's cost: 1 s plus a copy of the partition at 50 MB/s, and three times that if streams must replay. A delay below 200 ms must last longer, up to five times.

| Signal | The primary |
| --- | --- |
| A backup's link is slow | Makes the standby the backup, which fetches the older payloads as excess traffic. |
| The primary itself is slow | Checkpoints the streams with a long replay, asks its backup to campaign, and redirects its taps. If only the standby is fast, that first becomes the backup. |
| A live stream with most of its partition's bytes has arrived without a pause for 1 s, at under 1.2 times its source's rate | Replaces its backup if that is the limit, twice at most, and otherwise itself, by a holder that is not slow. The rates of these trials pass to the successor. A holder gets the same duty again only if it was 1.5 times as fast, or after 30 s, and the controller is asked to replace it. |
| The followers have exchanged their duties | The new backup's backfill waits for a checkpoint, for at most 0.6 s. |

Every 0.5 s, a primary moves at most a quarter of the bytes concerned, heaviest partitions first. The waits between one partition's moves double up to 128 s, because its own load may be the cause, and a stream that has just become heavy first waits for the controller to make room.
Nothing moves for 8 s after a takeover, whose backlog explains the delays, nor a partition that receives a file, which fills any holder's queues. The controller enters these changes into the map
every 2 s. A second handover waits for that, and none starts while no controller leads. `routing.handovers = false` turns these rules off.

## Restore

A restarted holder's disk may be old, empty or corrupt, so it counts only after a comparison. The controller compares the copies if
no complete holder runs, or if the first holder reports that it finds no quorum within 2 s or cannot complete its copy. The partition is
unavailable meanwhile.

1. The controller takes the copy with the highest (term, last index). A later entry could only be on two holders of that term
   or a later one. So it waits if one of those is silent and another is silent or has restarted. The partition is **lost** if two
   of them have wiped or damaged logs, if two holders are known to have had a later term, or if the copy ends before a commit
   that the leader has heard of. It continues if they return with their real disks. A damaged copy of an earlier term
   does not count unless its node has restarted as a holder of that latest term.
2. That copy fetches its gap and its corrupt and absent payloads from the others. It takes only what their committed index or an entry's
   term proves to be of its own history, and so never an abandoned tail. If it is a standby's, an intact copy of its term fetches from it
   instead. So does an intact earlier copy that covers its gap, if it lacks the space or cannot write.
3. The controller **appoints** it as the primary of a new epoch. If an entry is still missing, the partition waits for the listed nodes that are down, or is lost if
   there are none. An entry that was never committed, or that a later one releases, is not needed.

A retired holder's prefix and a new backup's suffix thus make a complete copy, and so do two copies that are damaged in different
entries.

`cluster recover --accept-data-loss` merges the copies of all running nodes, and gives up the entries that none has intact; the
holder's log reports them. A standby that lacks the space leaves the merge to the largest copy of its term. The partition's `history` rises by 1, and no index is used twice: ingress continues at `history` × 2^40. The
sink continues at the wall time in microseconds, as at each start from disks, or 2^40 higher if the clock has not advanced since the last.

## Branches

Disks that were restored from a backup use indexes and epochs again. So each start from disks begins a **branch**, with a random
identifier that the map stores. A copy stores its branch and that branch's ancestors, each with its first epoch and its **fork**: the
last index of its parent. A branch that no second holder has had continues at the next start.

A copy is **abandoned** if it lacks a branch of the map's history, and has committed beyond that fork or has reached that branch's epoch.
So is the only copy with a later branch than the map's, beside a complete holder that has the map's.

| An abandoned copy | Effect |
| --- | --- |
| In a comparison, also that of `cluster recover` | It counts as a log without the partition, if any reported copy has more of the map's history. A copy that `cluster recover` has restored does not yield to one that has nothing but its branches. |
| As a source of a restore | It supplies only entries up to the fork. |
| With live committed entries beyond the fork | It has **diverged**. It neither follows nor is dropped, and the holders continue. Its node counts as having a failing disk until it starts with an empty data directory. |
| Without such entries, or older than the last `cluster recover` | It is dropped, or follows and discards what it has beyond the fork. |

A copy of the map's own branch with committed entries that the holders lack makes the partition [lost](../docs/replication.md#restore), so that `cluster recover`
merges it. Beside two other complete holders that have entries, it has diverged instead.

## Failing disks

A shard reports these as `disk_error`. `status` then exits with 10, and the controller moves the node's partitions.

| Fault | What the log does | Reported until |
| --- | --- | --- |
| A write fails or blocks | It acknowledges nothing, and retries. | The write succeeds |
| A write goes to a file that was deleted or replaced | It acknowledges nothing. A deleted file that is not in use is created again. | The node restarts |
| A read fails, or the scrubber finds its file deleted | It retries. The bytes count as damaged after five failures while the log's newest bytes are readable, so an outage discards nothing. | 30 s after the last failure |
| No read completes for 3 s | It waits. | A read completes |
| Data that was written after a repair is damaged too, within 5 minutes | It repairs that as well. | 30 s after the last damage |

## Limits

- A copy stores 16 branches: fewer if those of all partitions would exceed 1 MiB or 1/32 of the shard's limit, and at least 2. An abandoned
  copy that ends before the holders' oldest fork passes for an obsolete one, and is dropped at its node's next start.
- A partition has 4.2 million epochs, of which a restore of the map skips 1,000. Without a controller, its holders can bid 127 terms each.
- A payload is smaller than 4 GiB, and an entry has at most four releases.
- If both copies have an unbounded gap, nothing proves their union complete. `cluster recover` merges them.
- Applying one entry's releases takes a single iteration of the event loop.
- A released entry can reappear after an upgrade, or a crash during a restore, if the entry that released it is gone too. The roles release it again.
