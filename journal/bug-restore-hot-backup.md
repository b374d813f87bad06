# Backups of running hosts restore a group that stays down

**This bug is open.**

**Found by.** An independent tester (a model), on a cell.

**How it shows.** `tar` copies each running host's `state` under load. After all 7 copies are restored, the cell has a coordinator, and the
group has 0 members and `data_missing` for good. Backups of stopped hosts work.

**Cause.** `replicas/` is read before `wormhole/`, so the newest log names batches that no backup holds. The cold start takes that log, and
`DeliveryQueue` never skips a batch.

**The fix that is missing.** The order that [a forced start](bug-forced-start-missing-batch.md) needs too. It has not been tried.

**Test.** `MissingBatchScenarioTest.restoreOfBackupsOfRunningHostsRestoresTheGroup` is expected to fail. The same steps with atomic backups pass.
