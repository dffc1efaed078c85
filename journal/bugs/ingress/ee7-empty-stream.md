# EE7: a stream without input gets an `error` event

**Found by.** A model's review of the tests and the journal.

**Symptom.** `stream close` of a generation that a killed tap had only opened gave "it has only 0 bytes".

**Cause.** Reassembly could not tell an empty file from a stream that never had input.

**Fix.** The error needs `is_input_damaged`, which `send` and `analyze` set for an empty input.

**Test.** `CaptureFormat.StreamWithoutInputIsNoDamage`. `test_tap_property.py` no longer ignores the message.
