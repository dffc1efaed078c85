# FT2: a kill lost a held upload whose sender saw an orderly close

**Found by** a model tester. It is a regression of the holds of connections; 0.2.0 has none.

**Symptom.** The tap was killed while an upload of under 256 KiB waited for another connection. All 500 packets were lost, and a sender that waits for the close took them as delivered.
The same happened to compressed bytes that were read ahead of a full spool (in 0.2.0 too), and to a read during the exit of a tap with a revoked credential.

**Cause.** The tap reads once to learn the first packet's time, and keeps that read in memory during the hold. The socket then had no unread byte, so the kernel sent a FIN.

**Fix.** An accepted socket has a zero `SO_LINGER` until the sender's end is read and spooled, so any earlier close resets it.
The first attempt covered only the first read. The second covered each read until it was spooled, which missed [an end that is still on the network](gt2-kill-confirms-an-upload-in-flight.md).

**Open.** Like unread bytes, these packets are not counted as dropped, so a sender that ignores the reset loses them. Reading only the first packet was rejected without a trial, because its length is unknown before a read and the input may be compressed.

**Tests.** The four `test_kill_does_not_confirm_*` fail without the fix.
