# The gateway's acknowledgement could remove a command that it was never given

Found by a review of the code (a model).

**Symptom.** After a `replay` whose new version emits other events, the gateway's logged acknowledgement removed whatever
had its sequence numbers. It was shown with a scripted group, not on a replayed cell.

**Cause.** `ClientGroupPort` called `acknowledge(sequence)`, which names a range and a time. A replay keeps both.

**Fix.** The port keeps the delivered events until it has acknowledged them, and calls `acknowledge(events)`, which sends
their checksums. Cost: 4 bytes an event, and the memory of up to 256 events with their attachments, 17 MiB at most, which
a standby reaches since it never acknowledges. [Expired events are displaced first](gateway-omits-acknowledgement.md).

**Test.** `ClientGroupPortTest.loggedAcknowledgementCoversNoEventThatReplayHasChanged`.
