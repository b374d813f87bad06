# After a loss of data, a claim was granted twice

**Found by.** An independent tester (a model), on a cell.

**How it showed.** A truncation kept a command and discarded its claim. No machine had rebooted, so the command was delivered as live, and granted again.

**Cause.** Only an unknown outage began an epoch. A forced start and a restore of all hosts had the same window.

**Fix.** A truncation begins an epoch for its group, and a forced start one for the cell. A host distrusts a saved clock whose ctime differs from its mtime, as after
`cp -a` or `tar`, so a restore of all hosts begins one too. [A snapshot's rollback](snapshot-rollback-grants-claim-twice.md) needed another fix.

**Cost.** Requests, events and leases with an expiry end at these operations, as at a reboot of all hosts. So they do at a restart of the whole cell after a `chown` or `chmod` of every `clock-v1`.
That stays: a `cp -a` over the file changes only its ctime too, and the ctime is the only evidence of a restore on a host that had synced nothing since its backup.

**Tests.** `MissingBatchScenarioTest.truncationBeginsAnEpoch`, `AgreedTimeTest.forcedStartWithoutRebootBeginsAnEpoch` and `restoreOfCopiedFilesWithoutRebootBeginsAnEpoch`, `FileStorageTest`.
