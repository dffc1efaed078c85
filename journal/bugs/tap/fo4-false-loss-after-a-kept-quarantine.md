# FO4: a kept quarantined chunk makes a directory report a false loss (open)

**Found by** a model tester.

**Symptom.** Generation 0 of a directory had a quarantined chunk, which was kept. A later run sent generation 1, and the directory then stayed quiet for `ingress.tombstone_lifetime_s`.
The next `send` exited 11 with "generation 1 has lost accepted data", although nothing was lost. Its advice, another `--stream`, repeats every file. Without a new file, the second run did so too.
After `quarantine delete`, the same runs exited 0. 0.2.0 was not run; it has no such check.

**Cause.** `Ingress::pack_stream` never packs a stream with a quarantine, so that stream outlives its successors' tombstones. `find_latest_stream` then returns generation 0, and the tap's
`is_rolled_back` takes the lower `StreamOpened::generation` for a restore.

**No fix was tried.** A plausible one: ingress answers with the name's unused generation if its latest stream is finished and below the generation floor. But `TapSession::open_stream` decides
every resume, rerun and refusal of all clients from that stream, and a floor is not kept per name. That was too risky directly before the release.

**Test.** `test_expiry_after_a_quarantined_generation_is_no_loss` is expected to fail if the quarantine is kept. Its control deletes it.
