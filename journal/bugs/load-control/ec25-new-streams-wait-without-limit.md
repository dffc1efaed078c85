# EC25, EC31, FS8: a new stream waits until an overload ends

**Found by.** A model developer, before 0.2.0. A model tester showed it for ingress.

**Symptom.** After a failure that left the survivors over 90% busy, new streams were refused for 10 to 29 s.

**Cause.** New streams have the lowest priority, and their wait had no limit. Streams that catch up also raise a stage's
measured demand above its capacity, which the headroom rule refused as well.

**Fix.** A stream opens after 3 to 4 s of refusals by the limiter or for CPU time, and then yields as a new stream. The same holds for
the headroom rule once no headroom is left to protect. With a survivor that is 97% busy, three simulated seeds stall for at most 6.6 s,
and unaffected streams keep 98%.

**Not changed (EC31).** A shard's only sender, and bulk transfers that delay no paced stream, are slowed by flow control until their
backlog reaches its limit, and get busy replies from then on. Nothing is dropped. A bulk transfer has no demand to compare with a capacity,
so an earlier reply would refuse every file on an idle cluster. No fix was attempted. A healthy stage without headroom still refuses new streams.

**Test.** `AdmissionTest.NewStreamOpensDuringALastingOverload`.
