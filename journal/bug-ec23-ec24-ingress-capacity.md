# EC23, EC24: ingress has no headroom, and its CPU overload starves heavy streams (open)

**Found by.** A model developer, before 0.2.0.

**EC24.** If the surviving ingress ports are nearly full, unaffected streams keep under 80% of their throughput. Ports show their capacity only while
they are congested, so admission has no figure from which to keep headroom before a failure. No fix was attempted.
`AdmissionKnownIssue.UnaffectedStreamsKeepTheirThroughputWhenSurvivingIngressPortsAreFull` is expected to fail.

**EC23.** It needs about 14 Gb/s on real processes. The simulator shows the same symptoms at 40 Mb/s with slowed ingress CPUs: in 15 s, over 400 partitions move,
and streams get busy replies but no result for 16 to 21 s. The moves are the suspected cause; that was not traced, and no fix was attempted.
`KnownIssue.IngressCpuOverloadStarvesNoStream` is expected to fail.
