# A simulator seed fails at the limit of the quarantine rate

Seed 91043766 with `--busy-shards`, one of 100,000 new schedules at `84d33c5`, fails with "streams do not end".

It has over 80 poison chunks of one tenant on one shard, which [quarantines about one per second](bugs/stages/pc6-shared-quarantine-rate.md). Chunks were still being quarantined at that rate
when the simulator's time limit ended. Waiting streams are not served in order: one had waited for 40 s. No result was lost or wrong until then.

Neither the limit nor the checker was changed, and the seed was not run with a longer time limit.
