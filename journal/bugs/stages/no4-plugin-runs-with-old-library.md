# A plugin's new build ran with the old build's library

**Found by:** A model tester.

**Symptom:** After the documented upgrade, results had the old library's values, or the build did not load.

**Cause:** The dynamic linker satisfies a dependency with any loaded library of that name.

**Fix:** The loader opens each dependency in the plugin's run path by its path. It then opens the plugin through a
generated library that lists those paths, which puts them before their namesakes in the symbol lookup.

**Other attempts and limits:** Rejected: refusing the build, which is ordinary input; and `dlmopen`, which gives each
plugin its own C library.

**Symbol versions:** The dynamic linker checks a required version against the first library of that name, so a build whose
library added one failed to load. The loader now opens a copy in which those requirements are weak. Each symbol is still
looked up with its version.

**Cost:** Both libraries stay in memory.

**Tests:** The builds in `tests/upgrade_plugin` have such libraries, so `test_plugin_is_upgraded_under_load` shows it.
`test_plugin_builds_load_together_if_their_library_adds_a_symbol_version`.
