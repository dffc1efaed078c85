# FT7: an upload that was held for minutes lost most of its packets (partly open)

**Found by** a model tester. It is a regression of the holds of connections; 0.2.0 has none.

**Symptom.** During a replay of 400 s, another sender wrote a later file of 1.3 MB and closed. Of its 20,000 packets, 3,072 arrived and one was counted. The tap exited with 65 at its end.

**Cause.** The hold had no limit. Linux aborts a closed socket whose peer keeps a zero window, once its probe interval has reached 120 s. By that backoff this takes 240 to 330 s; it was not measured.

**Fix.** A connection waits for others for at most 120 s at a time. The first attempt bounded only the wait for a replay, at 60 s, which left [GT4](gt4-waits-for-uploads-add-up.md).

**Cost.** The two are then interleaved, as in 0.2.0, which splits flows and gives a notice. That is better than a loss. Avoiding both needs a second spool for held connections, which was not tried.

**Open.** A spool that stays full for that long has the same effect, in 0.2.0 too. So can one round of reads over hundreds of connections on a slow link. The tap has no space for those bytes.

**Tests.** `test_upload_is_read_before_its_sender_would_discard_it` fails without the fix. `test_long_replay_beside_a_later_upload_splits_no_flow` and `test_closed_upload_outlasts_a_full_spool` are expected to fail.
