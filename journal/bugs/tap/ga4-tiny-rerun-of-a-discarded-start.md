# GA4: a rerun of under 4,096 bytes exits 0 although an abort has discarded it

**Found by.** A model tester.

**Symptom.** Generation 0 had 40 packets, and generation 1 the rest of the grown file. After an abort had discarded generation 0, a rerun of the 40 sent nothing and exited 0.

**Cause.** The hint of generation 1 has the head of the whole input, and a known head counted as accepted although that generation starts later.

**Fix.** A known head does not count if an abort or a recovery has lost input between the match and the generation's start. The input is then treated like a
larger one: it is sent if it ends before that generation, and otherwise refused as shorter. Ignoring every generation that starts later was rejected, because
it would repeat or refuse tiny copies whose first generation has expired or is another host's.

**Cost.** None for a name without a loss. After a loss, a tiny copy of a part that another host has sent again exits 65 instead of 0.

**Test.** `PrefixVerifier.KnownHeadOfALaterGenerationHidesNoLoss` fails without the fix.
