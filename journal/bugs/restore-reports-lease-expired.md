# After a restore, the lost connection had the cause `lease_expired`

**Found by.** An independent tester (a model), who saw it once.

**How it showed.** The manual gives `group_lost`.

**Cause.** The group did not tell a lease of an earlier epoch from one that had run out.

**Fix.** Such a lease ends with `group_lost`.

**Cost.** None.

**Test.** `ConnectionAlarmTest.leaseOfEarlierEpochEndsAsGroupLost`.
