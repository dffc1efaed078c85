# One plugin event stopped the PostgreSQL export permanently

**Found by** a model tester.

**Symptom.** With the number `1e-99999` in a custom event, every run of `export` failed with "value overflows numeric
format".

**Cause.** `classification` accepted any valid JSON, and jsonb has narrower limits.

**Fix.** An event with more than 512 levels of nesting, or a number beyond 16,383 digits, becomes an `error` event.
`export` applies the same check to the events that an earlier release has stored, and stores such a line as a JSON string, which
loses nothing. It parses only lines whose type is not built in, because parsing is ten times slower than the export.

**Tests.** `ResultLines.IncludeNoPluginEventThatADatabaseCannotStore`, `CopyFormat.NumberBeyondTheRangeOfJsonbIsNotCopiedAsANumber`.
