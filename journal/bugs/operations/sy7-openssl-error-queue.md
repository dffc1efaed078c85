# SY7: a plugin's OpenSSL error closes the node's TLS connections

**Found by.** A model tester.

**Symptom.** 59 reroutes in 15 s without a fault.

**Cause.** `SSL_get_error` reads the thread's error queue, which only the handshake cleared.

**Fix.** Reads and writes clear it too.

**Test.** `TlsNetworkTest.ErrorOfAnotherOpenSslUserClosesNothing`.
