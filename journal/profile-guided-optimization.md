# Profile-guided optimization

## Problem

Over half of the nodes' CPU time is user code with a flat profile: in ingress, no function of ours has 1% of the time. No single change to the source helps much.

## Options

| Option | Outcome |
| --- | --- |
| **Train in `make package`** | Chosen. It takes 6.5 minutes on 32 cores, measured beside another build; an ordinary build takes 2.5. |
| Train in every build | Too slow for development and CI. |
| Commit a profile | GCC ignores the profile of each function that has changed, so the gain would fade unnoticed. |
| Train on `analyze` | It runs no transport, log or role code, and the stages alone gained only 3%. |

`scripts/build-optimized` trains on `bench/scenarios/profile_training.json`, which generates its traffic. The runner kills its nodes, so an instrumented
program writes its profile from a thread after 20 s. Code that the training does not run, such as failover, is optimized as without a profile.

## Gain

`kinsale` at 14 Gb/s on one 32-vCPU Zen 3 VM, with default settings, in alternating runs of 10 s. Both builds have link-time optimization.

| | Core-s/GB of the nodes | User time per kernel time, ingress and sink | p50 ms |
| --- | --- | --- | --- |
| Without | 7.86, 7.99 | 0.86, 0.92 | 17, 17 |
| With | 7.44, 7.16 | 0.77, 0.77 | 16, 15 |

That is 8% less, and a prototype had gained 6%. The raised threshold for hot code was not measured alone.
