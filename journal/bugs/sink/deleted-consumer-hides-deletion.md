# The reader of a deleted consumer could take a loss for an older deletion

**Found by.** A model tester, by reading. The loss itself was not reproduced.

**Cause.** The sink ended such a subscription at its next maintenance, up to 100 ms later, and could delete its unread results
meanwhile. `export` takes a deletion beyond the committed cursor for one before the consumer existed, and passes it.

**Fix.** The subscription ends with the map that deletes the consumer.

**Test.** `ReaderOfADeletedConsumerIsRefusedBeforeAnyDeletion`.
