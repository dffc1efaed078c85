# Keeping and merging copies

## Problem

The controller unlisted a complete holder as soon as it judged it impaired or down. If the survivor then lost its disk during the
backfill, the partition was lost although the removed node still had every older entry: 603 of 660 results after one unreachable
ingress node and one disk loss, and 462 after a slow sink disk. One flipped bit on a backup and a 3 s pause of its primary lost all 11
results of a partition. The simulator could not find this, because it lost a disk only while the map showed full replication.

## How a partial copy says what it lacks

| Option | Assessment (reasoned; only the last was built) |
| --- | --- |
| Keep the impaired holder in the quorum until its successor is complete | Commits wait for the slow or dead node, which breaks P3. Used only where the node still replicates |
| Store the first index of the suffix, and compare it with the retired holder's last index | Wrong after a second replacement: a retired primary's uncommitted tail has the same indexes as the entries that replaced it. Its committed index alone is too low, because a follower learns of commits up to 100 ms late |
| Store the list of missing entries | Exact, but as large as the partition, and the compactor would have to move it |
| Store the first and last missing index and the epoch of the last | 24 bytes. A source that has that entry shares the history up to it. Intervals intersect, so three partial copies combine too |

The copy with the latest history pulls from the others. The reverse, in which the retired holder adopts the short suffix, would end
the stall sooner, but it promotes the node that was just found impaired, and needs a second way to drop a tail. One case does go that way: a
restarted primary that lacks only the last entries of a backfilling follower fetches those, or every crash of a primary during a
backfill could cost a whole transfer.

The sources reuse the primary's side of a session, so the restore adds no message type.

## When the controller may trust the latest copy

Listing more copies creates a new risk: if both later holders are wiped, a retired prefix looks like a usable copy, and the loss
would be silent. So the map keeps the incarnation and last epoch of each retired process, restarts included, and a position tells a
wiped log from one that does not know the partition.

Simulator seed 7400035417 with `--busy-shards` lost a partition that never had an entry: one disk was from before the first map, and a
power loss took the other's first write. Two logs without the partition could also be two old ones, so the map has to tell: `min_copy_epoch` is 0
until a primary reports both disks synchronized. The same field exposes two old disks. Two wiped disks still count as a loss,
because entries may have committed before that report.

## Mistakes found on the way

- A follower drops a corrupt entry at the start of a session. Promoted before its report arrived, it sent a manifest without that
  entry, and the intact copy dropped it too. A copy with a gap now never leads.
- A backfilling follower that found damage in an entry that it had kept never became complete, and never reported it. It now restarts its session.
- A backfill checked the follower's space only for entries with a payload, so tombstones could fill the reserve for releases.
- The first `cluster recover` gave up only the damage that reads had found, and the backfill then lost the partition again. The restore now reads
  every payload first.
- Raising `history` with the operator's request also ended the history of partitions whose holders were merely restarting. It now
  rises only when a restore may give up entries.
- The widened simulator failed about 1% of its schedules that lose the survivor, for three reasons. A kept log that had never been written
  looked wiped, so a restart of the new backup counted as a second lost disk; a new log now gets an empty file. For the same reason a corrupt,
  uncommitted tail was not cut off. And a backfill that had met a corrupt entry never ended if the role released that entry before the report.
- "Damage to a released payload needs no repair" was wrong: the entry can reappear after a restart, as a corrupt one that no other copy has
  (2 of 4,000 schedules). Every damaged segment is now freed.
- With one tenant's unread results in the sink, a backfill filled its target and never ended, and the other tenant stalled although the
  restarted node had the entries. The controller now returns to that retired holder, but only from a full target, so that a flapping node causes no moves.

## Scrubbing and steps

The scrubber reads segments rather than entries. That is sequential, and finds damaged records, each of which would leave every copy of
the shard with an unbounded gap at the next start.

The budget of an iteration counts entries, not time, so the simulator runs the same steps as production. Acquisitions have the lower
priority: in one queue, a follower that loads a million entries would answer manifests late, and be reported as slow.

## What 100,000 schedules then found

24 failed, of which 14 had [too many open streams](ingress-log-space.md). Most others had faults beyond the budget, after which
a partition continued without its last entries instead of being declared lost.

| Cause | Fix |
| --- | --- |
| A corrupt last entry passed for uncommitted, because the other holder was wiped and had restarted twice before it registered | A restarted copy without an epoch proves nothing. Comparing its last index with the committed one was tried first, and failed because a manifest raises that index |
| A follower dropped its own corrupt copy of an entry, and with it the evidence that it had acknowledged it | The entry stays in its gap |
| A damaged header made the newest segment pass for a free file | A later batch record identifies the segment |
| A backfill target at 95% never took a 1 MB entry, and never counted as full | It gives way from 80% on |

The checker had a fault too: each stage's CRC of the previous stage's CRC cancelled differences, so two histories gave equal results.

## The last three of 100,000

| Cause | Fix |
| --- | --- |
| The rule above, that a restarted copy without an epoch proves nothing, lost a partition within the budget: a new backup had crashed before it got the corrupt, uncommitted entry | The rule guessed at a wipe because the evidence lasted for one process only. A marker file now keeps it, and the rule is gone |
| A backup at 76% could not fetch one corrupt entry again, so its partition never became movable, and all its partitions refused data for good | A backfill target that refuses data gives way to any shard with room |
| The simulator ended a corruption fault because a third copy existed during a planned move. The move then removed that copy, and a disk loss followed while the damage was still unread | The budget was wrong: two disks were damaged at once. A fault now lasts while a current copy has damage |
| In 6,000 further schedules, a restore never ended: one tenant's unread results filled the only shard that could restore. Raising its limit from 68% to 71% had only made that rarer | Moving the shard's other copies away was not enough, because they may fit nowhere. The earlier copy now adopts the latest history, which was the option rejected above |

Storing the log's first incarnation was considered instead of the marker, but incarnations are random, so they cannot say which is earlier.

A segment with a damaged header took its salt from any later batch record, which a captured payload can imitate. Such a record is now read
only if the damaged header still shows the same salt; otherwise it counts as evidence of a loss.

## The next 100,000, with the new load control

Ten failed.

| Count | Cause | Fix |
| --- | --- | --- |
| 3 | A disk with writes of 850 ms was never judged slow, because its shard served more than a full share | The share is discounted by the write time |
| 2 | A stream hung a second node: a drain or a new pipeline version rerouted it in the 0.5 s before the first node's report. The stored hops were those of the last checkpoint, and a silent hop was avoided | The stream's record has the current hops, and a silent previous hop is kept until it is ejected |
| 2 | A shard above its capacity never got space again, although the role had room | Full shards shed copies, and restores go either way |
| 1 | The only copy had a corrupt entry that its last entry released, but that commit was not on disk yet | The restore applies the releases of the intact tail to corrupt entries |
| 1 | A manifest replaced the unbounded gap of a damaged log, which then seemed not to have acknowledged an entry | The offer carries the loss marker |
| 1 | `cluster recover` lost a checkpoint, but kept the record of the version change after it. Earlier chunks were replayed with the new version, which changed later results | The record has the sequence of the change, and such a stream is aborted |

With those fixes, 1 of 100,800 failed (a crash in the new code), and 2 of about 40,000 of single profiles. A stuck backfill kept its
target from shedding other copies. And a follower had dropped a corrupt entry that its primary never synced, so the gap outlived the entry:
an uncommitted gap is now cut off like an uncommitted corrupt entry.

## What an independent review found in these fixes

A model that had not written them reproduced four faults within the budget, which 100,000 schedules had not.

| Fault | Fix |
| --- | --- |
| The earlier copy adopted the first offer, and dropped committed entries that lay in that offer's gap | It adopts only an offer whose whole gap it covers |
| Three rules used the mean size of a copy, or none. One chose the restorer that did not fit, one moved a partition for ever, and one filled every shard in turn | Reports carry the real sizes of blocked partitions |

Beyond the budget, a corrupt entry was dropped for a tail with unread damage; the tail is now read first. Two silent losses beyond the budget remain.
An old disk cannot be told from one that never got a damaged last entry. And before a partition's first synchronization report, an inherited
marker cannot be told from that of a new log whose process crashed before its first map.

Two of the simulator's exemptions after `cluster recover` were wider than their reasons, and are narrowed.

The next 100,800 schedules had one failure, in the checker: it took a quarantined last chunk for an abort, and then missed its result.
Three of 42,000 of single profiles failed. Two equally full targets replaced each other at every tick. A lone partition was moved for the
space of its own unfinished entries. And a new primary avoided a draining hop that hung in the stream's call, so a takeover now keeps every healthy hop.

Of another 100,800, one stuck: a retired holder counted as full because of the very copies that it would have taken back. It now qualifies up to
the backfill's limit. Another broke P3, and is not fixed: near its capacity, ingress refused a new stream for 7.6 s, and then for 2 s after a briefly full sink.
[Ingress log space](ingress-log-space.md#starvation) has the later fix.

## Heavy loads alone

3,000 schedules of `heavy_load` had three failures of two new kinds.

| Cause | Fix |
| --- | --- |
| A failing disk interrupted the drop of an obsolete copy, and the shard was listed again. The drop's unbounded gap counted as a second lost disk, so a partition was declared lost within the budget | A copy without an epoch counts as damaged only with the loss marker |
| A planned move never ended, because its target at 99.9% had no space for an entry of 1 MB | The primary reports a blocked backfill, which needs no threshold |

One of about 5,000 of `unread_tenant` never ended its restore. The earlier copy reported late, and seemed to have no space for the
restorer's copy, most of which had come from itself. Positions now say how much of a copy precedes the end of its gap.

In one of the next 102,000, a stream hung a second node. Its route had ended without a report, because the hop that should have sent
one hung in the stream's call. Such a route now keeps its healthy hops, like that of a new primary. Then seeds 16,000,000 to 16,101,999
passed, and 16,200,000 to 16,210,199 with `--busy-shards`.

## The two silent losses

An old disk beside a damaged last entry cannot be detected, because the same state arises within the budget. The truncation is
now logged and counted whenever it rests on a restarted node.

The inherited marker can be removed: if the first assignment waits until every holder has applied a map, and so has cleared the marker
of its new log, a marker always means a loss. That was built, detected the double wipe in a scripted test, and caused none of the
failures in over 150,000 schedules. It is not adopted yet. It changes the start of every simulated run, and two load tests then
failed on their seeds: `BacklogsYieldAtSurvivorThatIs92PercentBusy` with 6.1 s against 6 s, and
`BacklogOfAFailoverYieldsWhenIngressPortsAreNearlyFull` with 0.74 against 0.8 in two of six runs. The second is sensitive to
any change of timing: its scenario is below 0.8 on 2 of 48 other seeds at `0bb6c8a`, and on 4 of 32 with the fixes above.

## The last two failures

Another 101,000 schedules passed after the damped placement, and 10,100 with `--busy-shards`. At `d62cb17`, one of 100,000 failed, and
one of 10,000 with `--busy-shards`. Both have faults beyond the budget.

| Seed | Symptom |
| --- | --- |
| 19008132 | All three sink nodes lose their disks in the first 0.6 s. One partition continues without being declared lost, and its stream then stops with "data was lost". The inherited marker is the likely cause |
| 19250449 with `--busy-shards` | Bits flip on both ingress holders and one crashes. A result is then delivered although the audit counts one disk with its chunk (I10) |

In the first, a wiped sink restarted twice before its first map, which is the inherited marker's case, so that change was adopted. It shifts every
schedule, so the seed cannot confirm it. The second was a defect of the audit: at a restart it stopped at a damaged record, where recovery continues.
With that corrected, the seed passes at the same commit. Since then, 100,000 schedules and 10,000 with `--busy-shards` passed one commit before
`fa1d083`, and 101,200 at `5b78065`.

Of 300,000 further schedules with two trial changes of admission, two failed, and both also fail without them. Seed 23077745 is
[fixed](admission.md#cold-starts-and-failed-backups). **Seed 24223601 is not.** Both ingress copies are damaged after two pipeline changes, and the
operator accepts the loss. The stream's next result then equals a sequential run whose version changes at other chunks than the delivered results
show. Probably the recovery restored a record whose version was pruned, so the stream replayed with the current one. It should be aborted instead.

Seed 25092301, one of the next 100,000, failed an assertion after a recovery: the sink had more results than an aborted stream that was
already truncated. The stream is now truncated again. Why the sink was ahead was not traced, and the fix has no scripted test.

## Open failures

Of seeds 27,000,000 to 27,099,999, four fail at `12ec743`, and also at `5b78065`. So a clean run of 100,000 had been partly chance.

| Seed | Symptom |
| --- | --- |
| 27002492 | The map shows full replication, but damage remains on a disk. Not examined |
| 27035866 | One stream is refused as an overload for over 10 s after a failure |
| 27047665 | Streams stall for over 10 s. Not examined |
| 27070475 | A tap is told that its stream is gone, although its result was delivered. Probably its tombstone was evicted before the tap reconnected |
