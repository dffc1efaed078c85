# QA2: the advice of a refused upgrade could repeat the refusal

**Found by** a model tester. With 16 MiB logs, stopping the consumers filled the sink, and the upgrade was refused again after each advised minute.

**Cause.** The advice assumed that a minute gives every stream a checkpoint. 0.2.0 takes none while a stream waits for the sink. Stopping the taps
instead failed too, with both releases: they discard a checkpoint that grows faster than its input while the ingress log lacks half of its capacity.

**Fix.** The message and the manual say to stop the taps, keep the consumers, and close the streams that still lack a checkpoint. A finished stream
needs no replay.

**Cost.** Such a stream's open flows end early.

**Test.** With the build of 0.2.0, the second upgrade was then accepted and repeated no event. With 0.1.0, the closed streams still waited for
space in the 16 MiB sink after 3 s, and the upgrade was refused again; that run did not wait longer. CI has neither build.
