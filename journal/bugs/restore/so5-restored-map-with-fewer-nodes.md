# SO5: a running reader crashed when a restored map had fewer nodes

**Found by** a model tester: `export` ended with SIGSEGV or `std::bad_alloc`.

**Cause.** The consumer and the tap client looked each link's node up in a new map without checking the index. Only a restore shortens that list.

**Fix.** A node that the map lacks has stopped.

**Test.** `LeavesANodeThatARestoredMapLacks`.
