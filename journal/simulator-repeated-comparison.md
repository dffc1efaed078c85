# Two simulator seeds fail on an `error` event of a known issue

A model developer ran 5,500 new schedules. Seeds 9201580 and 9201889 fail with "differs from the sequential computation", also at `832114e5`.

In both, a stream with a defective stage has adopted a new pipeline version, and has no checkpoint yet. It is replayed again, and by then the sink has deleted results. So its next result starts with the
`error` event of the known issue `EventOfADeletedResultIsNotRepeated`. `StreamModel::match_result` accepts that event only in the first result of the new version.

The checker was not changed, so the bytes after that event were not compared. Whether a second replay needs the event at all was not examined.
