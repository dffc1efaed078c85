# Controllers accepted separate etcd clusters

**Found by** a model tester: each member was restored as a cluster of its own. Three leaders replaced each other's maps, and lost
acknowledged requests.

**Cause.** Nothing compared the members' cluster identifiers.

**Fix.** Before it uses an etcd cluster, a controller checks that it has more members than half of `etcd.urls`, or else that no
URL answers for another cluster. `status` shows the refusal, and reports more than one leader.

**Not chosen.** Requiring all URLs to agree would let one wrongly restarted member stop all controllers, and a silent one delay
each election.

**Cost.** One request when a controller starts. Controllers whose `etcd.urls` have no member in common are only reported.

**Tests.** `test_controllers_refuse_separate_etcd_clusters`, which also follows the message.
