# A response body that started like a ClientHello ended HTTP decoding

**Found by** a model tester.

**Symptom.** Every later request of the connection was missing.

**Cause.** The switch to TLS tested the client's parser state, whichever side sent the bytes.

**Fix.** The sender's state decides. A server can start TLS only inside CONNECT, since what it sends between heads may
be a body of unknown length. Mail chunks and literals refuse the switch too.

**Tests.** `LateDetection.TakesNoResponseBodyForAClientHello`.
