# Where `send` skips input, and where it reports success

A model checked each path against two rules: input is skipped or released only if its content was compared, and exit
status 0 means that everything is accepted or counted.

| Input is skipped or released | Evidence |
| --- | --- |
| On an acknowledgment | The chunk itself; after a reconnect, also its checksum |
| Up to a generation's end | The checksum of all before it; a file's is checked again when it is read for sending |
| As a prefix below 4,096 bytes | The checksum of this host's copy of the head |
| When it is shorter than a generation, or its spool is behind the cluster | None, so it is kept as a capture file |
| A pipe's start, when its comparison fills the spool | Only an equal first packet. If the rest differs, the tap fails and counts it. A kill before that verdict loses the count. |
| A directory's start, in the same case | A dry run |
| A directory's file, or its start | The CRC-64 in the ledger |
| A directory's file that is shorter than a sent one | That file; if it is gone, the tap fails |
| A file before the cursor of version 0.1.0 | Only its change time, since that version stored no content |
| A damaged range of a file or spool | It is counted; for a file, the tap fails too |

| `send` exits 0 | Only if |
| --- | --- |
| A file | Its last chunk is accepted or compared, and no read failed or found other content |
| A pipe, connection or interface | It ended or was idle at the signal, and its spool is drained |
| A directory | Each file of the final listing is sent, or gone and counted, and none is withheld. A followed one may end inside a record, with a notice. |
| Each of them | Earlier spools are drained, and no capture file that may have new packets was kept |
