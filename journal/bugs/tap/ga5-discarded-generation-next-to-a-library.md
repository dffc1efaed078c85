# GA5: an abort discards a whole generation next to a library's

**Found by.** A model tester.

**Symptom.** 500 packets were accepted, the rest of the grown file became the next generation, and an abort discarded the first. (a) If Python had sent the
discarded one, a rerun by `send` exited 0 without its packets. (b) If Python had sent the rest, a rerun repeated that rest.

**Cause.** A library stores only its generation's first packet, and no offsets. (a) An empty aborted generation counted as a loss only with offsets.
(b) A library's continuation is found only at its predecessor's end, which the abort has removed.

**Fix of (a).** Such a generation starts at offset 0 if it has the input's first packet, and otherwise at the end of the earlier matches, if there are any.
The rerun exits 11 if no generation has the byte there and a later one matches. That changes only the report, never what is sent. It needs the first packet,
so it does not cover a client of 0.2.0, or a first packet that ends after 4,096 bytes.

**Cost.** A false exit status 11 needs another input's abort, and a middle generation that has expired before its predecessor.

**(b) is open.** A prototype in `rerun.py` searched every record for the generation's first packet, and found the continuation of a constructed generation list.
It was not kept: after such an abort, each unrelated file of the name is searched to its end too, at 29 µs per packet. `send` would need the same search in
`PrefixVerifier`, where a live pipe would then never get a verdict; that was not built. Nor were offsets from the libraries, which change the meaning of a stored flag.

**Tests.** `PrefixVerifier.FindsADiscardedGenerationOfALibrary` fails without the fix. `test_python_continuation_of_a_discarded_generation_is_not_repeated` is
expected to fail; `test_rerun_repeats_no_continuation_of_a_discarded_generation` is its control.
