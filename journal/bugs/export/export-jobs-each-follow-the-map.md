# On 256 kb/s, `export` left a dead sink late

**Found by** a model's check of the clients on slow links. With the default 8 jobs and 4,096 partitions, the next file came 7 to 24 s after a sink had stopped, of which 5 s are its rotation.
`results` took 2 to 6 s.

**Cause.** Each job followed the map, so the link carried a failover's updates eight times.

**Fix.** One connection follows the map, and the jobs poll it every 50 ms. They also get its failures: a refused credential, and a cluster with other data.

**Cost.** A job learns a new map up to 100 ms later.

**Test.** `test_jobs_share_one_link_for_the_map`.
