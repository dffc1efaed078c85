# EC23, EC24: ingress has no headroom, and its CPU overload starves heavy streams (open)

**Found by.** A model developer, in an earlier round.

**EC24.** If the surviving ingress ports are nearly full, unaffected streams keep under 80% of their throughput. Ports show their capacity only while
they are congested, so admission has no figure from which to keep headroom before a failure. No fix was attempted.
`AdmissionKnownIssue.UnaffectedStreamsKeepTheirThroughputWhenSurvivingIngressPortsAreFull` is expected to fail.

**EC23.** It needs about 14 Gb/s on real processes, and was not reproduced or changed. It has no test. In simulated overloads of the
ingress ports, up to 270 partitions still moved in 36 s, which is its suspected cause.
