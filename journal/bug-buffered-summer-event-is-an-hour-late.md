# A buffered event got a source time in the future

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** An outstation that never sets the summer-time bit sent an event of 40 minutes ago. Its source time was an hour late,
and the point's next alarm had `not_topical` and `possible_repeat`.

**Cause.** Since the fix of [summer-time-bit-ignored](bug-summer-time-bit-ignored.md), a clear bit selected standard time all summer,
unless the result was over 30 minutes in the future.

**Fix.** A clear bit overrides the zone's rules only in the first 3 days of summer time.

**Cost.** In those 3 days the error remains, since the tag equals that of an outstation that changes its offset late. An outstation
that keeps standard time for longer needs a fixed offset as `--time-zone`, as before that fix.

**Test.** `MonitorTypeTest.bufferedTimeWithoutSummerTimeBitFollowsRulesOfZone`.
