# WO5: a last stage's `start` and `end` members became an alert's times

**Found by** a model tester. `results --since` omitted the alert, and a text that is no time made every PostgreSQL export exit 1.

**Cause.** The first members of those names counted, at any depth, and the time columns were copied unchecked.

**Fix.** Only the event's own `flow` object has the times. A time column is parsed, and is NULL if that fails.

**Cost.** Three times are parsed and formatted per row, which doubles the PostgreSQL exporter's CPU time: 0.78 to 0.98 s against 0.43 to 0.51 s for 112,243 rows, at the same wall time (a model tester, XO4). With 200,016 `dns` rows it was 1.04 to 1.23 s against 0.45 to 0.47 s for a build that copies the times unparsed (three alternating runs each). A plugin's time in a notation that only PostgreSQL reads is NULL now, and one without an offset is UTC, as for `--since`.

**Tests.** `EventFilter.TakesNoTimeFromAMemberThatAPluginHasAdded` fails without the fix; `CopyFormat.TextThatIsNoTimeIsNull`.
