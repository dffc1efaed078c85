# A very slow path between ingress and sink stalled streams while it lasted

**Found by** a model tester: with 20 kb/s between one ingress node and one sink, a third of the streams had no result until the
run ended after 37 s, and no node logged a warning.

**Cause.** Nothing evaluated the delay of the feedback link, and each reroute used the same pair. Simulation showed the same gap on
three more links: from ingress to all first-stage nodes, from all last-stage nodes to a sink, and from one last-stage node to a sink.
The last stalled streams for 145 s: the link timed out and connected again, and each reset blamed the sink, which no route can avoid.

**Fix.** Every `LinkCache` lists the peers whose frames stay unacknowledged, and the heartbeat carries that list. `LinkFaults` treats them
like unreachable peers, unless the node's heartbeat or replication is late too. Of an ingress node and a sink, the former is impaired, or the
latter if ingress cannot lose a node. It returns after a probe of that path. A last-stage shard asks its streams to leave.

**Failed attempts.** A threshold on the present delay acted only after 18 s, because the link times out every few seconds and its delay
restarts at zero. The time without progress now accumulates across connections. The link's queue delay was not used: it includes waits
for credit, and a replay lengthens it on a healthy link.

A later change of message sizes exposed a gap: a peer that connected again was listed as neither unreachable nor slow until the next
review, which restarted the sink's 3 s. It is now listed at once.

**Cost.** One slow path takes a whole holder out of service. A holder with slow paths to a stage passes its probe, which reaches no stage, so that
fault recurs at doubling intervals. A path that is too slow for its load, but acknowledges within 0.8 s, is left to admission.

**Tests.** `SlowPathTest`, `MoveRemedyTest.StreamsLeaveALastStageNodeWhoseLinkToASinkKeepsTimingOut`.
