# WO4: the documented change of a node's role or name lacked a step

**Found by** a model tester. The node was refused, or `status` kept reporting its old name as down.

**Cause.** The map lists the old entry until `node remove`, which neither the manual nor the refusal named.

**Fix.** Both name it.

**Test.** `test_node_changes_its_role_after_its_removal`. With the refusal's advice removed, it fails at the wait for that message.
