# A failed write of the map counted as saved

**Found by** a model tester. With the nodes' file system full, 60 `consumer create` commands exited 0. After a loss of etcd, all
60 consumers were gone.

**Cause.** `SavedMap` deliberately reported a failed write as saved, so that commands would work with full disks, and never
repeated it.

**Fix.** Only a successful write counts. A failed one is repeated with each heartbeat, as a snapshot in another file, and is a
`disk_error` of an ingress or sink node meanwhile. A request without a quorum fails after 2.5 s, and says that it may have taken
effect. Requests that edit nothing, as at an exporter's start, and `cluster recover` do not wait for newer maps to be saved.

**Cost.** No edit succeeds while half of the holders cannot save the map. Such a holder is impaired.

**Tests.** `MapHistoryTest.EditIsNotAcknowledgedUntilFullDisksHaveSavedIt`.
