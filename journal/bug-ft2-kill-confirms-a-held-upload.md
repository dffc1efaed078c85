# FT2: a kill lost a held upload whose sender saw an orderly close

**Found by** a model tester. It is a regression of the holds of connections; 0.2.0 has none.

**Symptom.** The tap was killed while an upload of under 256 KiB waited for another connection. All 500 packets were lost, and a sender that waits for the close took them as delivered.

**Cause.** The tap reads once to learn the first packet's time, and keeps that read in memory during the hold. The socket then had no unread byte, so the kernel sent a FIN.

**Fix.** An accepted socket has a zero `SO_LINGER` until its first packet is spooled or it ends, so a crash resets it, as it does with unread bytes. Later reads are never held in memory.

**Open.** Like unread bytes, these packets are not counted as dropped, so a sender that ignores the reset loses them. Reading only the first packet was rejected without a trial, because its length is unknown before a read and the input may be compressed.

**Tests.** `test_kill_does_not_confirm_a_held_upload` fails without the fix. Its control is `test_kill_does_not_reset_a_spooled_upload`.
