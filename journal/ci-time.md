# The time of CI

From a cold compiler cache, CI took 20 minutes on 32 cores: the build, the unit tests, the system tests with 6 workers, and then the linters. The figures below are
CPU times on a machine that other work kept at a load average of about 100, so an idle machine needs less.

| Part | Before | Change | After |
| --- | --- | --- | --- |
| clang-tidy, about 630 files | 19 s a file in a sample of two | A plugin limits its traversal to declarations outside system headers | 4.8 s in that sample, and 6.6 s in one of 71 |
| Linters | After the tests | Beside them, with `SCHED_IDLE` | They use the time that links and waiting tests leave |
| System tests | 6 workers, which got batches in alphabetical order | 16 workers, which take one test at a time; four long tests start first | |
| Seven known issues of the simulator | Up to 40 seeds each, until one failed | One schedule; a pass skips the test | No change of timing can fail them |

With all checks of five families enabled, the two sample files give the same 883 diagnostics with and without the plugin. Disabling the slowest check,
`bugprone-reserved-identifier`, would have saved only 16% of the checks' time.

## Compiling: nothing was worth its cost

Seconds for three files of `src` and three of `tests`, one run each:

| Variant | `src` | `tests` |
| --- | --- | --- |
| `-O2` with fat LTO objects | 24.0 | 60.5 |
| Without LTO | 23.8 | 61.3 |
| `-O1` | 20.4 | 47.5 |
| A precompiled header of 26 library headers | 20.3 | 49.1 |
| `-fsyntax-only` | 15.1 | 26.4 |

The guess was that fat objects cost much, and that a precompiled header would halve the time; both were wrong. Either of the two gains is about half a minute on 32 cores.
A precompiled header needs relaxed ccache settings and hides missing includes. With `-O1`, the linker would choose the tests' copies of inline functions for the simulator too.

## Flaky tests

The 832 system tests of 0.3.0 were run with three to six workers on four cores of that loaded machine. Only six failed: fault scenarios, whose unaffected streams missed their throughput
criterion. So at most four of those run at once, and they start after the linters have had most of their time.

Outside the tap's tests, nearly every `sleep` is a fault's duration, a clock's resolution, or a period in which something must not happen; a slow machine cannot fail those.
One wait for a reconnection became a condition. The one between controllers remains, because no status shows those links.
