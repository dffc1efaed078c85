# RB9: a last stage's number in a built-in event stopped the PostgreSQL export

**Found by** a model tester, as a hole in the fix of [NE23](ne23-plugin-number-blocks-postgresql.md): `"score":1e-99999` in a `dns` event made every run exit 1.

**Cause.** `export` checked only the lines whose type is not built in.

**Fix.** It scans the others for an exponent, a long number, deep nesting or any text beyond ASCII, and parses those that have one.

**Rejected.** Parsing every line runs at about 100 MB/s. With the scan, the column is written at 1,300 MB/s instead of 4,800 (one run each on a loaded machine). The server takes far less per job.

**Test.** `UnstorableNumberInABuiltInEventIsNotCopiedAsANumber`.
