# A rejected lease timer disables the next lease's timer

**Found by.** An independent tester (a model), by reading.

**How it showed.** In a unit test: after a timer's call is rejected, as at a full quota, the next lease has no timer. A killed gateway would then raise no alarm.

**Cause.** The rejection removes the timer, and also discards the write that records that it has fired. The lease took it for pending for ever.

**Fix.** A timer that is overdue by a lease's duration is set again, at the lease's expiry. Moving it sooner would postpone the stale points that a pending one publishes.

**Cost.** None. A gateway that is killed within 20 s of the rejection still raises its alarm only at the next lease message.

**Test.** `GatewayLeaseTest.leaseHasATimerAlthoughAnEarlierTimersCallWasRejected`.
