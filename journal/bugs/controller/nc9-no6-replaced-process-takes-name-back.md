# A replaced process took its node name back

**Found by** two model testers. A hung sink was replaced under its name, and resumed later. At a change of the leader, or a
restart of the replacement, it got the name with its old disk, and the replacement was refused. After `node remove` it could not
even hold partitions.

**Cause.** Each controller gave a name to the process that connected first.

**Fix.** A controller that hears the listed replacement tells the earlier process, which then connects to no controller again. The
process that the map lists displaces any other, a removed one never gets another entry, and `status` reports a refused second
process.

**Not chosen.** An exit of the replaced process would make its service manager start it again, as a new contender for the name.

**Cost.** None.

**Tests.** `ReplacedProcessTest`.
