# NE28a and NE28b: variants of Teredo and PPP are not decoded

**Found by.** A model tester.

**Symptom.** Teredo with an authentication header, and Cisco's framing in link type 9, gave no inner events.

**Cause.** The decoders knew only Teredo's origin indication, and Cisco's framing only in link type 50.

**Fix.** The authentication header is skipped, and all three PPP link types share one decoder.

**Test.** `Encapsulation.DecodesTeredoWithAuthenticationHeader` and `DecodesCiscoFramingInThePppLinkTypes`.
