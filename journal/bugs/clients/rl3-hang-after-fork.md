# RL3: a C++ client hangs after `fork`

**Found by.** A model tester.

**Symptom.** A call or the destructor never returned after `daemon()`.

**Cause.** The child inherited the lock of the thread that the fix of CL4 added.

**Fix.** Fork handlers end the threads. The parent's restart at once, and the child's at its first call.

**Test.** `test_tap_continues_in_a_forked_process`.
