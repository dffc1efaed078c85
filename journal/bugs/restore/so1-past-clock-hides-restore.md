# SO1: after one start with a clock that was ahead, a later restore skipped results

**Found by** a model tester. The clock was right again before the backup. After its restore, `export` omitted 55 of 100 new results with exit status 0, and a
running tap never followed the restored map.

**Cause.** Sink indexes and map versions start at the wall time, so that a restored run continues above the abandoned one. Both never fall. While they were ahead of the
clock, a start therefore skipped nothing, and both runs used the same numbers.

**Fix.** A leader that finds a time in the map which is over 10 s ahead stores when its own clock will have caught up. Until then the map's clock runs at half
speed from that time. Every later backup has that value, so its runs are ordered again.

**UC1, a regression of that fix.** A model tester led once with a clock that was a day behind, which a leader cannot tell from an earlier one that was ahead. After the correction, the map's clock was
half a day in the future, and every earlier backup was restored below it. The stored value is now dropped as soon as the wall clock has reached the map's times, and its random part is at most 10 s.

**Rejected.** A random skip at each start makes the numbers unique, but leaves half of the restored runs below the abandoned one, where taps wait and readers are refused.
A constant offset never ends, so backups from before the wrong clock would stay behind for good.

**Limit.** A backup that was taken before any leader had the right clock lacks the value, and each run from it chooses a random one. That is a clock which is behind that of the
backup, which the manual excludes. If a backup from the time of the half speed is restored just after the wall clock has reached its times, a later election of the abandoned run can still be ahead. `export` is then refused with that
cause, and running taps wait.

**Cost.** 8 bytes per map update.

**Tests.** `MapHistoryTest.RestoredMapFollowsTheAbandonedRunAfterAClockWasAhead`, `MapClockTest`. The two cases of `MapClockKnownIssue` show the limits, and are expected to fail.
