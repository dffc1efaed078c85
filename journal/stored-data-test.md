# Testing that stored data stays readable

## Problem

Only the wire protocol and the basic encoding had tests with fixed bytes. Every stored format had round-trip tests, which pass
when the writer and the reader change together.

## Options

| Option | Outcome |
| --- | --- |
| Fixed bytes for each structure | Only for the three that a cluster's archive cannot hold without a secret, a plugin's path or another pipeline. They do not cover keys, file names or the meaning of a field. |
| Restore a whole cluster directory | Not built: it has the secret and etcd's own files, and two concurrent runs would need the same addresses. |
| Restore the disks and etcd's keys into a new cluster | Chosen: 55 kB, and under 5 s per start on 2 cores. |

## Mutations

Fourteen changes of a format were built one at a time: the segment checksum, the map's field order, etcd's keys, the saved map,
sink results and cursors, tombstones, the spool's records and cursor, the export state, and each capture stage's snapshot. The
first version of the test failed for ten.

| Undetected swap of two fields | Cause | Now |
| --- | --- | --- |
| A result's `is_last` and time | Only the results' lines were compared | Detected: the headers are compared too |
| A spool record's offset and checksum | They matter in the first record, where both were 0 | Detected: the spool starts in the middle of its stream |
| An HTTP request's time and fields | No checkpoint was between a request and its response | Detected: there is one every two packets instead of every four |
| An IP fragment's capture offsets | Generated traffic has no fragments | Not detected |
