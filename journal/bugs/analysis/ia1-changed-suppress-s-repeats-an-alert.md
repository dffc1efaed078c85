# IA1: a changed `suppress_s` still repeats an alert

**Found by.** A model tester, who checked the fix of [GA1](ga1-lowered-suppress-s-evicts-other-entries.md).

## (a) Eviction from a nearly full table: fixed

**Symptom.** A rule with 86,400 s had 1,100 of 1,400 entries. Another went from 60 to 30 s. `classification.suppression_evicted` appeared, and the first
rule's alert repeated after 400 s. It is the rest of the regression of [FO1](fo1-changed-suppress-s-is-ignored.md).

**Cause.** Periodic sweeps spare the expired entries of 60 s, so the table became full. `ExpiringTable::enforce_limits` then erased them, but still evicted
down to three quarters, although the rest was below `max_size`.

**Fix.** A sweep that has erased a spared entry evicts only if more than `max_size` remain. No entry is spared without a change of settings.

**Cost.** Such a sweep can free less than a quarter of the table. While the table stays almost full and entries with the old lifetime keep expiring, it can be
swept once per second of packet time. That was not measured.

**Test.** `Rules.EvictNothingFromANearlyFullTableWhenASuppressionIsLowered` fails without the fix.

## (b) A raise is forgotten when another rule gets the old value: open

**Symptom.** A rule went from 200 to 86,400 s, and a second apply gave another rule 200 s. The first rule's alert repeated after 400 s, without an anomaly.

**Cause.** An entry does not name its rule, and since GA1 it keeps its stored lifetime until its next match. A sweep spares it only while no rule has that lifetime.

**Tried.** Nothing. Storing the converted lifetime caused GA1, and storing the rule in each entry changes the snapshot format.

**Test.** `KnownIssue.RaisedSuppressionOutlastsAReuseOfItsOldValue`, with the control `Rules.KeepARaisedSuppressionThroughALaterChange`.

**Later.** [0.4.0](../../wrong-results.md) replaced this fix and its tests.
