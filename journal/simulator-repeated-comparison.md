# Simulator seeds that fail on an `error` event of a known issue

A model developer ran 5,500 new schedules. Seeds 9201580 and 9201889 fail with "differs from the sequential computation", also at `832114e5`. So do two of 100,000 later ones.

In each, a stream with a defective stage has adopted a new pipeline version, and has no checkpoint yet. It is replayed again, and by then the sink has deleted results. So its next result starts with the
`error` event of the known issue `EventOfADeletedResultIsNotRepeated`. `StreamModel::match_result` accepts that event only in the first result of the new version.

By a reading of the code, the second replay needs the event: without a checkpoint, the first replay's reconciler state is lost.

**Verification.** A temporary change of `match_result` skipped exactly that event, by its message, at the start of any result of a stream that may need an abort. It compared all other bytes.
Each seed then passed, with one skipped event, in a result that had the same pipeline version as the one before it:

| Seed | Result | Deleted results that the event reports |
| --- | --- | --- |
| 9201580 | 7 of stream6 | 6 |
| 9201889 | 13 of stream5 | 8 |
| 80032563 | 4 of stream6 | 3 |
| 81025062 with `--busy-shards` | 5 of stream3 | 5 |

The change was not committed, because it would also accept a false event. These seeds therefore still fail.
