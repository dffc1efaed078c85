# Handling a batch at a time

## Problem

A 2 KB chunk cost about 65 µs of CPU time, three quarters of it in user code. The profile was flat, and its samples were on
the first load of each object: a shard has thousands of streams, so none of their state is in the cache.

## Roofline

On this VM, with huge pages and a working set of 32 MB, a dependent load takes 164 ns. In groups of 16 that are prefetched
together, an object of one cache line takes 20 ns, and one of eight lines 40 ns. So the number of dependent misses matters,
and the size of the objects hardly does. Flat stream tables are not needed for that gain.
