# VT1: Python taps on one slow uplink lengthen each other's queue (open)

**Found by** a model tester. It is a regression of UL1's fix, which lets the window follow a longer path. 0.2.0 is worse: 18 of 20 taps fail.

**Symptom.** 20 taps with chunks of 300 kB on 1 Mb/s reconnected 458 times in 180 s, and one got no chunk accepted. Before UL1's fix, none reconnected.

**Cause.** A frame that is alone on its link replaces the base round trip, but has waited behind the other taps' frames. Each such sample adds up to 0.5 s to the
shared queue, until it exceeds the silence timeout.

**Failed attempt.** A limit of 2.5 s on the target round trip still gave 92 reconnects in 90 s, and a lower one starves a path of 2 s.
UL1's fix stays, because without it one tap is slower than in 0.2.0 once its round trip rises by 0.5 s.

**Test.** `test_send_windows_that_share_a_slow_link_keep_its_queue_short`, expected to fail.
