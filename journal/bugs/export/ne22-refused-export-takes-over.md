# NE22: a refused `export` stops the running one

**Found by.** A model tester.

**Symptom.** A command with a wrong `--tenant` exited 2, and the running exporter exited 1.

**Cause.** It took over before it checked its arguments.

**Fix.** The checks use a listing of the destination that excludes nobody.

**Test.** `test_refused_export_leaves_the_epoch`.
