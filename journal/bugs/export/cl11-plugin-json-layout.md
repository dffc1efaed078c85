# CL11: filters and columns misread a plugin's lines

**Found by.** A model tester.

**Symptom.** Filters matched nothing, columns were NULL or wrong, and a tab stopped the export.

**Cause.** Lines were searched as compact text and counted, and COPY delimiters were not escaped.

**Fix.** A line without the built-in layout is parsed. `event_index` comes from each line. A tab or CR becomes a blank.

**Test.** `EventFilter.ReadsAnyJsonLayout`, `CopyFormat.JsonWhitespaceIsNoDelimiter`.
