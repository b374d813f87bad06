# Timers of a verified application fired out of order

Found by an independent tester (a model).

**Symptom.** With delays of 1 to 500 ms under load, up to a tenth of the timers fired after one with a later due time.

**Cause.** A `TIMER` record listed the due timers at its commit, and queued them behind the undecided calls. Those could set earlier timers.

**Fix.** When a record's timers reach the head of the queue, `Rounds.refreshHeadTimers` lists them again, for the record's time. If there is a new one,
the list replaces them, in call numbers that the record has reserved, and the rest of the round's result is discarded. The rule is one of the revised rules.
Skipping a queued timer while an earlier one is pending was rejected: calls that keep setting timers for a past time would starve it.

A timer that a timer's call sets for a past time still follows those that are already due, for the same reason.

**Cost.** One more round each time that the list changes. No format has changed.

**Test.** `TimerOrderTest`.
