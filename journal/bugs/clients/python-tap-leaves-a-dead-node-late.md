# On slow links, a Python tap left a dead node late, and many gave up at their start

**Found by** a model's check of the clients on slow links: real processes, 4,096 partitions, and a packet forwarder with a rate, a delay and a tail-drop queue.

**Symptom.** After an ingress node had stopped, a Python tap's stream stalled for 9.8 to 10.0 s with a 600 ms round trip and TLS, once for 12 s on 256 kb/s, and for
7 to 31 s with 200 taps in one process. Of 20 processes that started together on 256 kb/s, 16 to 18 gave up.

| Cause | Fix |
| --- | --- |
| It asked for a map only after the silence timeout, possibly first from the silent node | It asks after 2 s, tries that node last, and connects with that map |
| Each request transferred and decoded the whole map | FollowMap names the known version |
| A handshake and a map had 3 s, and each abandoned map stayed in the queue | A handshake's step has 6 s, and a map's timeout doubles |
| An exiting thread made system calls with the lock that each new link needs; a quarter of 200 taps was seen waiting for it | It makes them without the lock |

The stalls were then 8.8 to 9.0 s, 3.6 s and 4.4 s, and 0 to 5 of the 20 processes gave up. The machine was loaded, and the causes were not measured separately.

**Failed attempts.** Taking the acknowledgment of FollowMap for "no newer map" stalled a distant tap for good: a node whose ping is overdue acknowledges, and holds the update back.
A ping now follows. Asking at every silence of 2 s filled 256 kb/s with maps, and no chunk was accepted in 180 s; a link that has answered after such a silence now does not ask for a minute.

**Cost.** An unanswered handshake fails after 6 s instead of 3. Without a leader, learning that the map is unchanged takes a second round trip.

**Open.** 20 processes on 256 kb/s still lose links, because their smallest windows queue for up to 4 s, and some give up while their first maps fill the link.
`test_send_windows_that_share_a_slow_link_keep_its_queue_short` is expected to fail for that rate.

**Mutations.** `test_map_update_changes_the_known_map` failed when an unchanged partition kept its old addresses, and when a known element hid its change. It passed when the sink's delta
was applied to the ingress partitions, because both had the same holders. They now differ, and it fails for all three.

**Tests.** `test_tap_leaves_a_replaced_primary_before_its_silence_timeout`, `test_unchanged_map_is_not_sent_again`, `test_distant_client_gets_a_change_of_the_map`,
`test_map_update_changes_the_known_map`, `test_handshake_may_take_longer_than_a_silence`, `test_tap_outlasts_a_silence_that_recurs_on_every_link`, `test_exiting_python_thread_delays_no_new_link`.
