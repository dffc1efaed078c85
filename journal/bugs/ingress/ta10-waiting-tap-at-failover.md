# A waiting tap displaced a running one

Found by a model tester. At an ingress failover, the running tap failed with "another tap has opened the stream".

**Cause.** A name was in use only while a session existed.

**Fix.** An open generation stays reserved for 4 s after a primary has loaded it, or after a waiting tap last found it in
use. A reservation after every lost link was rejected: it would delay each restart of a killed tap.

**Cost.** A tap that starts just after a failover waits up to 4 s.

**Test.** `TapRestartTest.WaitingTapDoesNotTakeTheStreamAtAFailover`.

**A later lead.** A model tester saw the rerun of a killed `send` wait 38 s for "another tap" across crashes of all nodes. In 12 runs, it
finished 0.7 to 7.1 s after the cluster's last start: each start renews the reservation, so repeated crashes add up. Only the message was
wrong, because no tap was sending. It now names the reservation.
