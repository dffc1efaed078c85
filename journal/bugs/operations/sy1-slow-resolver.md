# SY1: a slow resolver prevents every new link

**Found by.** A model tester.

**Symptom.** With lookups of over 1.5 s, `send` exited 12, and nodes delivered no result.

**Cause.** Each socket resolved its host anew, on a thread of its own, and the link timeout discarded the answer. A silent resolver
also collected threads until their creation threw and ended the node.

**Fix.** `HostResolver` runs one lookup per host and event loop, and keeps its result. A connection waits 100 ms for a fresh answer, and
then uses the previous address. A thread that cannot start is a failed lookup. A client's 10 s for its first map begin after its
first lookups.

**Cost.** With a slow resolver, a changed address takes effect one attempt later.

**Test.** `HostResolverTest`.
