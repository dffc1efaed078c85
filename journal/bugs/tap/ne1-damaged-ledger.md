# A damaged ledger deleted its spool

Found by a model tester. One flipped bit lost the unsent packets, with exit status 0.

**Cause.** Any bad commit passed for an incomplete last one.

**Fix.** A later intact commit, or a published position beyond the ledger's, proves damage. The message says to delete only
the ledger, after which the spool is sent.

**Cost.** One small write per publication.

**Test.** `test_damaged_ledger_keeps_its_spool` in tests/system/test_tap_spool.py.
