# `consumeOutbox` removed no event whose payload the listener had changed

Found by an independent tester (a model). A regression of [acknowledgements by checksum](replayed-acknowledgement-removes-other-event.md).

**Symptom.** A listener erased each payload after use. The outbox filled, 44 of 300 commands were refused, and the next process got 256 again.

**Cause.** The acknowledgement's checksum was computed after the listener's call, from the array that the listener had written to.

**Fix.** The runtime computes it before the call, and keeps it as long as the `Event` is reachable. `acknowledge(events)` uses it too.

**Rejected.** A `payload()` that returns a copy: a program that decrypts in place and calls it again would read the ciphertext.

**Test.** `AcknowledgementArgumentTest.acknowledgesEventWhosePayloadTheListenerHasChanged`.
