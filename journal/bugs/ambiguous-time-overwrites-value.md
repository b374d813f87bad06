# In summer, an old report overwrote a newer position

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** An outstation that never sets the summer-time bit sent a report of 3 hours ago after a live one. The old position stayed, without
`not_topical`, and its alarm had no `possible_repeat`.

**Cause.** A fix of [buffered-summer-event-is-an-hour-late](buffered-summer-event-is-an-hour-late.md) exempted ambiguous times from the comparison with
the point's last report.

**Fix.** The earlier of the two readings is compared and recorded.

**Cost.** Around a change of the offset, a live report can be taken for an old one, as after a clock that was set back. It is flagged and interrogated.

**Test.** `StaleValueDetectorTest.ambiguousTimeIsOutdatedIfEitherReadingIs`.
