# The summer-time bit was ignored outside the repeated hour

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** An outstation that changed its offset late, and said so in the bit, had source times that
were wrong by an hour.

**Cause.** The zone's rules decided.

**Fix.** The bit selects the zone's standard or summer offset. A clear bit yields to the rules if the time
would be over 30 minutes in the future, so the live events of an outstation that never sets it stay right.

**Cost.** In summer, such an outstation's events that were buffered for over 30 minutes were an hour late.
[buffered-summer-event-is-an-hour-late](buffered-summer-event-is-an-hour-late.md) limits that to 3 days a year.

**Test.** `MonitorTypeTest.summerTimeBitOverridesRulesOfZone`.
