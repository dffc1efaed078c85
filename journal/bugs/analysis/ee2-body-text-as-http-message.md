# Body text can become an HTTP event (no fix is possible)

**Found by** a model that reviewed the journal and the manual.

**Symptom.** After a lost head whose body is bare HTTP messages, such a message can be reported, with
`inferred_boundary`.

**Cause.** The capture does not have the information. A PUT with `Expect` whose body is a request, and an empty PUT
followed by that request, give byte-identical captures when one exchange is lost. Any decoder invents a request in the
first or omits one in the second.

**Fix.** The value is marked; no decoder can do more, since its output is a function of the capture. In the 120 default seeds of the generator of bare messages, 1,512 of 8,243 events
are marked as inferred requests, and 18 events are wrong. Omitting marked events would lose about 80 real requests for
each wrong one, and every request of a connection that began before the capture. A reader who needs certainty can filter
on the mark.

**Tests.** `HttpPairing.MarksARequestThatCannotBeToldFromABody` asserts that the two captures are equal.
`PacketLoss.BareMessagesInBodiesGiveOnlyMarkedValues` shows that no unmarked value is wrong.
