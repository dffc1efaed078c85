# Two schedules break P1 and P2 (open, not traced)

Of 100,000 new schedules at `5817d650`, half with `--busy-shards`, two without that option fail. Both fail alike at `5868a835`.

| Seed | Failure | What precedes it |
| --- | --- | --- |
| 103032079 | P1: sink partition 0 is declared lost within the failure budget | The faults `lose_survivor` and `fail_syncs`, and then a power loss in which sink-2 loses its disk |
| 103006149 | P2: result 11 of a stream differs from the sequential computation | A change of the pipeline; that chunk then meets its stage's defect in a sandbox |

Neither was traced, so it is unknown whether the product or the simulator's check is wrong. No fix was tried, and neither has a scripted test. `eagerpipe-sim --seed N --verbose` shows them at those commits.
