# YE3: repeating an interrupted `send_chunk` stored the chunk twice

**Found by** a model tester, with a timer whose handler raised near the end of the call.

**Symptom.** The repeated chunk was stored again, although the client's README says once.

**Cause.** `position` advanced at the acknowledgment, several statements before the return. After an exception in between, the repeat looked like the next chunk.
Raising at every line showed a second cause: an exception within the handler of a link error skipped the disconnect. The next call then used a link with an unanswered chunk, and was refused.

**Fix.** The position that ingress has accepted is private. The call's last statement advances `position`, and nothing else marks a call as complete. The call after an
incomplete one always opens a new link, and is a repeat if its chunk gives the same end from the same start.

**Rejected.** Keeping the start and clearing it at the end, as the tester suggested, leaves the statements between two stores. Treating every equal chunk as a repeat would lose data.

**Limit.** An exception in the caller's frame, just after the return, is no interruption that the client can see. `position` has then advanced, and the README says so.

**Cost.** None without an exception. After one, `position` stays until the next call returns.

**Tests.** `test_python_interruptions.py` raises once at each line of the client that a call reaches, except those of `with`, on an open, a closed and a timing-out link, and for a last chunk. Five of its six cases failed without the fix.
The tester's script passes.
