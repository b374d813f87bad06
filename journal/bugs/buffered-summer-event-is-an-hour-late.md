# A buffered event got a source time in the future

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** An outstation that never sets the summer-time bit sent an event of 40 minutes ago. Its source time was an hour late,
and the point's next alarm had `not_topical` and `possible_repeat`.

**Cause.** Since the fix of [summer-time-bit-ignored](summer-time-bit-ignored.md), a clear bit selected standard time all summer,
unless the result was over 30 minutes in the future.

**Tried and failed.** Letting a clear bit decide only in the first 3 days of summer time left the error in those days. The tag equals that of an
outstation that changes its offset late, so no rule gets both right.

**Fix.** That rule only chooses the likelier reading. Whenever both are possible, the update has the new quality flag `ambiguous_time`, and its
earlier reading is compared with the time of other reports.

**Cost.** The flag takes a reserved bit of the quality. With a zone that has summer time, it is also set in the repeated hour of autumn for
an outstation that uses the bit correctly.

**Test.** `MonitorTypeTest.flagsPastTimeThatHasTwoReadings` and `bufferedTimeWithoutSummerTimeBitFollowsRulesOfZone`;
`StaleValueDetectorTest.ambiguousTimeDoesNotOutdateLaterReport`.
