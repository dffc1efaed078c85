# Input records at ingress: a design that is not built

Ingress knows each generation's head and end checksums, and one `InputMapping`. `PrefixVerifier` reconstructs inputs from up to 1,000 generations, pending aborts and local hints, and
`rerun.py` repeats that. A directory is one input whose bytes depend on the order in which its files were read, so without its ledger it matches only if all of them are still there.
Ten known issues under "Resuming an input" come from this. The design below records the facts instead. It was not started, because it replaces about 1,300 lines whose behavior 400 process tests fix, and a half would add a second mechanism.

## The record

One per tenant, name and **capture**: a file, a pipe or a connection. It is independent of generations.

| Field | Meaning |
| --- | --- |
| `key` | The offset after the first packet, and the CRC-32 there: `Fingerprint::get_key` |
| `offset`, `packet_count`, `checksum` | The accepted prefix, in the capture's decompressed bytes |
| `checkpoints` | As in `Fingerprint`, so that a shorter or a differing input is decided before `offset` |
| `lost_ranges` | Ranges of the capture that a spool, an abort or a recovery has lost |
| `is_ended` | A last chunk followed `offset` |

Captures with one key and different content have separate records.

## Protocol

Both are new messages, so a 0.3.0 tap keeps working.

- `InputProgress` precedes a chunk, with the new state of each capture that has bytes in it. A chunk of many small files has up to 64, and is cut there.
- `FindInputs` has up to 256 keys, and `InputsFound` their records. It is answered after a leadership proof, as `is_query` is, and with Busy while an abort of the name is pending.

## Ingress

The progress is part of the chunk entry's metadata, so it commits with the chunk. The primary folds it into a table when a checkpoint releases the chunk, and writes blocks of records as it does tombstones.
An abort or a recovery discards chunks, and turns their progress into lost ranges. So no tap infers a loss, and `LastGeneration` goes. Blocks expire after `ingress.tombstone_lifetime_s` without a lookup,
and count against the tenant's tombstone share. A record takes 60 to 250 bytes.

## The tap

A spool's fragment gets its capture's key and offset. Resuming is one lookup and one comparison, which `DirectoryReader::find_sent_prefix` already does against the ledger. A directory looks up each key that its ledger
lacks, and all keys if the name's last record is not the ledger's. It must still spool while the cluster is unreachable, so the sender, not the reader, skips what a record covers. That needs no dry run, because a file can be read again.

This replaces `prefix_verifier`, `generation_hint`, `input_comparison`, `generation_tracker`, `dry_run` and most of `rerun.py`. The libraries' `send_chunk` treats a generation as one capture.

## Generations without records

Those of earlier taps have a key and an end in their `InputMapping` and position, from which ingress can derive a record when it loads them. Those of 0.2.0, and compact tombstones, have only the head's checksum, so a lookup
needs that as a second key for one tombstone lifetime. A directory of an earlier tap uploads its ledger as records.

## Order of work

1. The table and the messages, with simulator tests of failover, abort, recovery and expiry.
2. Fragments with keys; files and pipes; Python.
3. Directories, and then the deletions.
