# ZT4: a small new capture that grew made the tap abandon the old one's intact rest

**Found by** a model tester.

**Symptom.** The new capture had less than 4,096 bytes, and grew while the tap spooled the old one's unread rest. 1,673 of 2,000 packets were never sent, although they stayed in the file. The tap counted "at least 1" and exited with 1.

**Cause.** The reader of the rest compared the file's first 4,096 bytes after each read, and took the writer's progress within them for another content.

**Fix.** That reader compares only the bytes before the new capture's last packet, which are final. As with a larger new capture, the comparison of the last 4,096 bytes that it has read notices a writer that reaches it.

**Checks.** In 60 random runs whose writer continued during the rest, none repeated a packet, and only runs in which the writer overtook the tap lost any, with a drop count. An earlier build repeated or lost packets in all 60.

**Cost.** None known.

**Test.** `test_new_capture_grows_while_an_unread_rest_is_sent` failed before with 1 and 2 new packets.
