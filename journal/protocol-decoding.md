# Protocol decoding and the result writer

## Problem

`decode`, `feature_extraction` and `classification` must be exactly replayable from a snapshot, and together use under 3
cores at 60 Gb/s. That is 0.4 ns per byte of capture, or 55 µs per flow at 54,000 flows/s.

Timings are from `stage_cost` (1,500 interleaved streams, 3 Gb/s) on a 32-core AMD EPYC that other builds were using.
Unchanged code varied by ±25% between runs, so only larger differences count.

## Decisions

**Own parsers with value state.** Each analyzer is a struct without pointers, so cereal can save it. HTTP is parsed line
by line instead of buffering a header, so a flow holds one partial line and the fields of its waiting requests.

**Events are lists of numbered fields.** A struct per protocol would need a JSON writer and rule attributes for each.
JSON made in `decode` would have to be parsed again for rules. With one table of fields, one loop writes every event and
every field is a rule attribute. The exception is `dns.answers`, which `decode` writes as JSON because it is nested.

**Payload stops at `decode`.** Its input is 1.66% of the capture and its output 0.51%. `forward_payload` is off because
it would multiply the next two hops' traffic about fourfold for records that no built-in stage reads.

**Features are an array of whole numbers.** With names, the 48 values would add about 900 bytes to a flow line of about
1,100. Milliseconds, microseconds and permille keep every value on the integer formatting path.

**No `exp` or `log` from the C library.** glibc selects FMA variants at run time, so a replay on another machine could
differ in the last bit. `portable_math.h` uses series of basic operations.

## Changes, each measured by itself

| Change | Before | After |
| --- | --- | --- |
| Flows in one array, and analyzers allocated only while needed | state 34.2 MB; snapshots 46, 54, 56 ms; 0.037 to 0.043 ns/byte | 19.1 MB; 13, 17, 20 ms; 0.025 to 0.033 |
| Inlining `JsonWriter::write_key` | 0.022, 0.029, 0.025 ns/byte | 0.020, 0.025, 0.028: within the noise |
| Host tables: B-tree to hash table, sorted for snapshots | 0.022 to 0.024 ns/byte; snapshots 14 to 16 ms; 9.0 MB | 0.014 to 0.016; 15 to 21 ms; 10.9 MB |
| The same, whole `analyze` on 1.06 million one-packet flows | 10.6, 11.9, 12.8 s of CPU | 8.5, 8.7, 9.0 s |
| Model: 8 trees walked in step instead of 1 (200 trees of depth 6) | 10.7 to 11.1 µs per flow | 4.4 to 5.0 µs |
| Model: no branch on NaN | 5.4 to 5.7 µs | 4.4 to 5.0 µs |

The first version already took only 0.1 to 0.14 ns per byte for all three stages. The wrong guess was that parsing and
JSON would dominate. Cache misses on per-flow and per-host state did, and decode's snapshots took longer than those of
`reassembly`, with a third of the bytes, because each flow was a separate allocation. B-trees had been chosen for their
deterministic order; sorting at snapshot time gives the same bytes, and the results of the flood were identical.

The remaining cost is small beside `reassembly`, which takes about eight times as long as the three together, so the
work stopped here. A flood of one-packet flows is linear but costs about 8 µs per packet in all, and its results are 12
times its size.

## Correctness findings

- `GET /Hello Arkime HTTP/1.0` was first reported with the URL `/Hello Arkime`. tshark and Suricata end the URL at the
  first space, so it now does too, and `protocol` keeps the rest.
- Response statuses were compared with tshark's on the 61 public captures. There were 16 more than tshark
  reports. The only one missing, in `format-two-link-types.pcapng`, answers a request that was not captured.
- A sweep of the host tables ran whenever packet time had moved by 60 s. Timestamps that alternate would have made every
  flow scan every table, so a sweep now also needs a number of calls in proportion to the table.
- toml++'s `value_or(NAN)` converts to `float` and refused 100,000,000. The default rules' own test found it.
- The settings fuzzer's second ten minutes found undefined behavior: a float in a model where an index belongs was cast
  to an integer. Indexes are now checked.
- With models of 200 rounds trained on 8,583 exported flows (14% missing values), scores differed from those of XGBoost
  1.7.6, 2.1.4 and 3.4.2 by at most 9e-8, binary and five-class, and no label differed.

## Cost of the three later stages at the first release

`ninja -C build/release stage_cost && build/release/stage_cost` runs 1,500 interleaved streams of generated traffic,
3 Gb/s in all, with the default rules and no model. The ranges are three runs on one core of a shared AMD EPYC machine.

| Stage | ns per byte of capture | State | Snapshots |
| --- | --- | --- | --- |
| `decode` | 0.026 to 0.036 | 21 MB | 13 MB |
| `feature_extraction` | 0.013 to 0.016 | 11 MB | 7 MB |
| `classification` | 0.021 to 0.026 | 0.3 MB | under 0.1 MB |

Together that is 0.45 to 0.6 cores at 60 Gb/s, without snapshots or transport. Results are 1.4% of the capture's size.
