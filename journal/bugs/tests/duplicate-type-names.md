# Four names each had two definitions in one program

**Found by.** A model developer, in the linker's warnings.

**Symptom.** None seen. The linker keeps one copy of each inline function, so a destructor of one `MovePlanner` or a
`std::vector<GapRecord>` could have run on the other type, depending on what the compiler inlined.

**Cause.** `RecordPrefix`, `MovePlanner`, `GapRecord` and `Direction` were each defined twice in namespace `eagerpipe`.

**Fix.** One of each pair has a new name. The public headers are unchanged.

**Test.** The release build links with `-Werror=odr`, which fails with the old names.
