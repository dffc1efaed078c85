# YO4: a directory that 0.1.0 had sent was repeated silently if its cursor's file had changed

**Found by** a model tester.

**Symptom.** If the last file that 0.1.0 had sent was gone, a run without `--follow` repeated the older files, with exit status 0 and no message. With `--follow`, that file was repeated if it was renamed or compressed.

**Cause.** The cursor has only a name and a modification time, and both had to match. Without a match and without `--follow` the cursor is ignored, but it still suppressed the notice of a missing ledger.

**Fix.** A file is also the cursor's if it has that time, that name with a suffix after a dot, and a change time after the cursor's write. Ignoring the cursor gives a notice while older files are unsent.
That rule lost files, and [now accepts only `.gz` and `.zst`](zt1-unsent-file-taken-for-a-cursor-file.md).

**Cost.** If the older files were compressed too, a run without `--follow` now [withholds and names them](op8-late-file-at-upgrade.md), as one with it does. Before, it sent nothing twice if the whole directory still matched its generation.

**Open.** Without `--follow`, the older files are still repeated if the cursor's file is gone or modified. No fix was tried. Version 0.1.0 ignored the cursor in that mode, so it may be of another directory of the same name,
whose files have the same evidence: counting them as sent would lose them, and withholding them would refuse ordinary input. A cursor's file with a wholly different name is repeated too, because several files can have one time.

**Tests.** `test_renamed_file_of_a_released_cursor_is_not_repeated` and `test_removed_file_of_a_released_cursor_is_reported` failed before. `test_removed_file_of_a_released_cursor_repeats_no_older_one` is expected to fail.
