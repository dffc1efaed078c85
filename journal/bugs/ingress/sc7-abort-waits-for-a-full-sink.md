# SC7: `stream abort` had no effect on a stream that a full sink had never taken

**Found by** a model tester. The command exited 0, but the stream stayed open with all its chunks until a consumer read.

**Cause.** Ingress truncates an aborted stream at the sink's position, which it learned only from an attached route. A full sink refuses the route of a stream that it does not know.

**Fix.** That refusal itself shows that the position is 0, so ingress truncates then. Only the result with the `error` event waits for space, as for any other stream.

**Rejected.** Letting the sink take such a route: its entry frees nothing, and many of them would use the reserve of the entries that do.

**Test.** `StreamProgressTest.AbortFreesTheChunksOfAStreamThatAFullSinkHasNeverTaken`.
