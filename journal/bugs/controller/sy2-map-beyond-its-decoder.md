# Revocation 65,537 made the map unreadable

**Found by** a model tester: the leader stored the map, and every controller exited at the next election.

**Cause.** The decoder limited each list to 65,536 elements, and no edit knew that.

**Fix.** A list may now grow by as many elements as the update contains, which bounds memory without a constant; maps that 0.2.0
stored beyond the limit load again. Each way in which a map grows is refused before it is stored: revocations beyond 200,000 or
beyond etcd's request size, nodes beyond the range of `NodeId`, and pipelines beyond half of the decoder's 256 MiB. No revocation
is ever dropped.

**Cost.** A cluster that reaches the limit cannot revoke more credentials.

**Tests.** `MapTransferTest.ListOfAnyLengthThatWasEncodedIsDecoded`, `MapLimitsTest` (which checks the oldest revocation too).

`cluster init` had the same mistake, and now checks the size too (`test_init_refuses_a_map_that_etcd_could_not_store`).
