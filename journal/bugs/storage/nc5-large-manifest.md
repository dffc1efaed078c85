# NC5: a large manifest closed its link at every attempt

**Found by** two model testers, one from the code and one on a real cluster. With one stopped consumer and millions of
small results, a sink's crash stopped every stream.

**Cause.** Manifests are control messages without flow control, and a link closes at 16 MiB of them: about a million
runs of live entries.

**Fix.** The follower reports the runs that it has received, and the sender keeps 4 MiB in flight per link.

**Cost.** A manifest above 4 MiB waits up to 200 ms for each further 4 MiB.

**Test.** `LargeManifestTest`.
