# Node selection and stream moves

## Problem

A stream's rate is unknown when it is placed, 40 streams carry 30% of the bytes, and nodes differ in speed. Many producers
choose at once from reports that are up to 100 ms old.

## Choice

Bounded load in rendezvous order, with new streams spread by count. The overloaded shard decides which streams leave,
because it alone knows their rates and can keep many producers from each moving the same excess. `two_choices` and
`static_hash` remain as `routing.node_policy`.

## What failed

| Version | Result |
| --- | --- |
| Load measured as the wall time of turns; up to 250 moves per decision | On a starved machine, preemption looked like load: 13,827 and 54,825 moves in 30 s of `skew.json`, each with a checkpoint. |
| Turn time scaled by the thread's CPU share; at most 40 moves, none of negligible streams | 145 moves after the warm-up on a quieter machine, and none after 12 s apart from one round of 7. |
| Shedding on any producer's notice | One producer with a slow port made healthy shards shed other producers' streams. This is the suspected cause of one failure of `faults/set_port_rate.json` in 11 runs. Now two fifths of the producers must agree. |
