# At 64 kbit/s, large events were fetched again and again

Found by an independent tester (a model).

**Symptom.** After 100 s a subscriber had 1 or 2 of 4 alarms, and 4 times their bytes.

**Cause.** A lease lapsed behind a copy of 64 KiB. At its return the client discarded its tally and asked for the
previous and the present event again, so the next lease lapsed too.

**Fix.** A member whose link and frames have survived the lapse only gets the position. The 4 alarms take 32 to 34 s and
1.3 to 1.4 times their bytes. The lease still lapses, and the client then dials the second endpoints, so this is
[above the 5%](large-event-overhead-on-thin-link.md) of a faster link.

**Test.** `RetryLoadTest.fetchesNoEventAgainWhenLeaseReturnsOverTheSameLinks`.
