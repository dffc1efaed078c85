# Validating and pruning pipeline versions

## Problem

A misspelled setting became current through the admin API, and a live stream stopped at 3 of 21 results. The command validated only
on the operator's machine. Versions were never removed, so model updates ended for good when the map reached 8 MiB.

## Validation

| Option | Result |
| --- | --- |
| On the controller | It has no plugins. |
| Publish the version as "proposed" in the map | Every refused model would pass through etcd and every node, and a new leader would inherit a request without a caller. |
| Create the stage in each node's process | A factory that crashes ends every node of the stage at once, and a refused library stays loaded under its path. |
| Send each changed stage to its nodes, which create it in a child process | Chosen. The proposal lives only in the leader's memory, and the command repeats it after a leader change. |

Only changed stages are validated, so a node that lacks one stage's plugin does not block new rules for another.

## Pruning

Keeping the last N versions, or those younger than some time, loses the version of a stream whose sink is down for longer. Keeping
everything from the oldest used version on lets one stalled stream fill the map. So primaries report the set of versions.

The first design had the leader wait for reports of each partition's current epoch, made after the newest version was published,
which a new leader would have to reconstruct. That is unnecessary: streams only ever take their primary's current version. A report
that also names that version, and claims all later ones, stays true through any later change of primary or leader.
