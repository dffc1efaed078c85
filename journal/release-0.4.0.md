# The checks of release 0.4.0

These are the checks of building, installing and upgrading. [The promise check](promise-check.md) and [the flaky tests](flaky-tests.md) have their own entries.
The commit is `b16ae018` unless a row names another.

| Check | Method | Result |
| --- | --- | --- |
| Demo | `make demo` in a fresh clone with nothing beside it | Passes, and ends by fetching the 29 packets of one alert |
| Upgrades under load | `test_live_upgrade.py` with the programs of 0.1.0 (`335842a`), 0.2.0 (`ab4c5db`) and 0.3.0 (`ad1fa52a`) | All three pass |
| `make test` | As part of `.ci/run` at `0a05accd`, in a separate checkout with a warm build | Passes. **It was not run in a fresh clone.** |
| `make package`, with profile-guided optimization | Fresh clones of `4d01d7b4` and of the final code, `eac7afef`; 93 core-minutes | Builds, installs and passes the steps below |
| The packages of the final code | `cpack` of the release build, without a profile | Both pass those steps |
| Public captures and the outside cases | `f3273bc4` | All 61 captures pass, and 502 of 506 cases. One is a known issue, two use the exporter of 0.1.0, which is now refused, and one assumes two holders. |
| ASan and UBSan | **355 of the 900 system tests;** time ran out | No sanitizer report. 314 passed, 36 were skipped or are known issues, and 5 failed, as below. |

## The upgrades

The earlier release runs the default cluster and eight taps, until each stream has results after a checkpoint. The nodes then stop, and restart with the new program, while the old taps
keep getting input. Once every partition has its standby, one ingress, one reassembly and one sink node lose their disks. Each stream must have every query once and in order, without an `error` event.

## The package

The Debian package is installed on a private overlay of the file system, and the tarball is unpacked beside it. With each, an ordinary user runs the tutorial's commands as printed, and the
README's. That user also builds both examples against the installed CMake package, and reads results with the Python client. The overlay has the build's libraries, so this does not
test the list of dependencies, and no systemd runs there.

The first run found four links of the manual that did not resolve in the package. It now has every source file that a page links to. The second found one link of the journal, which is removed.

## Stored data

`tests/stored_data` has three archives of 0.4.0. The new kind, `0.4.0-three-holders`, has standbys' entries without payloads, archived segments with their index, an open stream in two lanes,
a quota, a deleted tenant, a revocation, a rotated secret and an indicator set. It is restored whole, and without one ingress and one sink disk.
No archive has a [log snapshot](log-snapshots.md), which needs a backlog of 130,000 entries, and is only a cache.

## The sanitizers

The run used 10 to 24 workers at a load average of 50 to 115. Two earlier partial runs at `4d01d7b4` had no report either, in 145 passed tests that include
most of those of packets, tenants, indicators and secrets. The causes below are inferred from the failed assertions, and were not traced.

| Failed tests | Probable cause | Outcome |
| --- | --- | --- |
| Two of `test_control_plane.py`, which wait for a new sink's share | The balancer moves nothing to a shard without spare CPU time. Without sanitizers they fail on overloaded cores too, and otherwise passed 10 of 10 times on two. | Unchanged |
| `test_open_stream_is_exported_once_across_a_recovery`, twice | Its precondition is that no checkpoint precedes the failure, and the slow run had one. | Unchanged |
| `test_aborted_file_is_no_loss_of_an_expired_released_directory` | This known issue did not show, because a tombstone of 1 s had expired. | Its expected failure is no longer strict. |
