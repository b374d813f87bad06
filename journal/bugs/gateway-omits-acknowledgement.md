# The gateway left a completed command in the outbox

Found by an independent tester (a model), in an unreleased fix. Fixed.

**Symptom.** While one command waited for its confirmation, 300 others arrived and expired. The first was never acknowledged.

**Cause.** `ClientGroupPort` keeps 256 delivered events, and displaced the oldest. The outbox drops expired events out of order, so that one can still be in it.

**Fix.** It displaces an expired event first. An outbox never holds more live events than that.

**Test.** `ClientGroupPortTest.expiredEventsDisplaceNoLiveOne`, which failed before.
