# Reserves took the other clients' room

**Found by.** An independent tester (a model).

**How it showed.** With `state_mib = 64`, one substation alternated records and alarms until it held more than the capacity. Another could not publish its first point.

**Cause.** Reserve bytes counted in the group's total and in the sender's peak, and any client's deletion refilled them.

**Fix.** The quota leaves the reserves out of both. A deletion refills only its sender's reserve, unless it exceeds that sender's usage. The stored layout is unchanged.

**Cost.** None.

**Test.** `StateQuotaTest.keepsTheReservesOnTopOfTheOtherSendersRoom`.
