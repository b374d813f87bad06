# Hanging timers that a view has set are never throttled (open)

**Found by.** A developer (a model), while applying throttles to [timers](timers.md). A unit test reproduced it.

**How it shows.** One call sets 32 timers whose calls hang. If it was an update, the queue is free again after 7 timeouts. If it was a view, that takes 37,
and every request waits behind them. Nothing is lost, and each rejected timer is removed. The grid application sets no timer in a view.

**Cause.** Throttles are keyed by client, and a view has no sender.

**Options, not built.** One more throttle for all timers without an owner needs an optional client in the replicated throttles, and a distinction
between a view's own call, which must never be skipped, and its timers in the queue. A reserved client id would appear in `DueTimer.owner()` and as the sender of events.

**Test.** `TimerThrottleTest.throttlesHangingTimersOfAView` is expected to fail.
