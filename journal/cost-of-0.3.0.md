# What the fixes of 0.3.0 cost

Three alternating runs of ab4c5db (0.2.0) and 698f65b on an idle VM with 32 AMD EPYC vCPUs, by the method of
docs/performance.md. Every run passed all criteria of `kinsale`. Capacity, `send` and `export` were not measured.

| Measure | 0.2.0 | 698f65b |
| --- | --- | --- |
| Core-s/GB at 10 Gb/s | 7.22, 7.50, 7.70 | 8.09, 8.08, 8.37 |
| Core-s/GB at 14 Gb/s | 6.45, 6.26, 6.23 | 6.97, 7.24, 7.30 |
| p99 ms at 10 Gb/s | 47.4, 48.6, 49.6 | 50.8, 50.2, 52.5 |
| p99 ms at 14 Gb/s | 56.2, 54.9, 54.1 | 58.8, 60.3, 61.5 |
| `analyze` of 2 GB, CPU s | 1.33, 1.21, 1.27 | 1.91, 1.96, 2.30 |

Half of the increase is in reassembly, which now validates each record's framing and confirms TCP numbers. The fixes were not
measured one by one.

## Later commits

The same method at 14 Gb/s. Each commit alternated with 0.2.0 on a VM of its own.

| Measure | 0.2.0 | b759b4a | 0.2.0 | 3086736 | 0.2.0 | f34edcf |
| --- | --- | --- | --- | --- | --- | --- |
| Core-s/GB | 6.99, 7.27, 6.69 | 8.22, 8.06, 7.07 | 6.44, 6.65, 6.70 | 7.48, 7.17, 7.30 | 6.61, 6.58, 6.24 | 7.37, 7.29, 6.81 |
| p99 ms | 59, 62, 57 | 70, 64, 59 | 57, 57, 58 | 62, 60, 61 | 57, 57, 55 | 60, 60, 58 |
| Elephant p99 ms | Under 100 | 114, 125, 83 | 72, 73, 78 | 84, 78, 80 | 74, 69, 86 | 89, 94, 81 |
| `analyze` of 2 GB, CPU s | | | 1.31, 1.16, 1.18 | 2.18, 2.06, 1.98 | 1.22, 1.25, 1.15 | 2.11, 2.09, 1.96 |

b759b4a missed the elephants' limit of 100 ms in two runs, whose CPU time was also high. Its cause was not isolated. Every run of 3086736 and f34edcf passed.
