# Hanging timers that a view has set are never throttled (fixed)

**Found by.** A developer (a model), while applying throttles to [timers](../timers.md). A unit test reproduced it.

**How it shows.** One call sets 32 timers whose calls hang. If it was an update, the queue is free again after 7 timeouts. If it was a view, that takes 37,
and every request waits behind them. Nothing is lost, and each rejected timer is removed. The grid application sets no timer in a view.

**Cause.** Throttles are keyed by client, and a view has no sender.

**Fix.** All timers without an owner share one more throttle, whose key in the replicated throttles is the absent client. A view's own call is neither
charged nor skipped. A reserved client id was the other option; it would appear in `DueTimer.owner()` and as the sender of events.

**Test.** `TimerThrottleTest.throttlesHangingTimersOfAView` now takes 7 timeouts, as for a client.
