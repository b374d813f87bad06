# A late alarm made an active alarm inactive

**Found by.** An independent tester (a model), on a real cell with a scripted outstation.

**How it showed.** A spool brought the report 120 after the standby had committed 150. The entry became
`value=120, active=false`, and its acknowledgement removed it during the overload.

**Cause.** `AlarmRow.addOccurrence` took each alarm for the newest, and a measurement is active only while it
has the alarm's value.

**Fix.** The row is told what the alarm did to its point. An alarm that the point did not take is counted, but
an active entry keeps its value. If the order is uncertain, the entry is active while either value makes it
so, until the point gets a value that is certainly newer.

**Cost.** The value of such an occurrence is only in the alarm stream and the history.

**Test.** `ValueOrderTest.lateAlarmKeepsValueOfActiveMeasurement`.
`ControlRoomTest.lateReturnToNormalLeavesEntryActive` required the old value in the entry, and now requires
the newer one.
