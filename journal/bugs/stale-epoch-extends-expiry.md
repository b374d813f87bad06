# A cold start took the clock of a superseded epoch, and an expired command was granted

**Found by.** An independent tester (a model), on real processes.

**How it showed.** One host was stopped without a reboot. The other 6 rebooted with wall clocks 40 s ahead and began an epoch, took a command with a lifetime of 25 s, and
lost power for 41 s. After all 7 had started, the command was delivered as live and its claim was granted, 57 s after its confirmation.

**Cause.** The rebooted hosts took the only reading that there was, of the earlier epoch. Nothing compared a clock's epoch with the log's, so the outage was measured
between two unrelated clocks.

**Fix.** A host that is elected discards its clock unless the epoch is the latest in its log, unapplied records included, or later than every record. It then begins an epoch.

**The same mistake elsewhere.** Tests showed three more cases, which are fixed too:

- The superseded clock was ahead. The agreed time jumped forward without an epoch.
- The clock was of an epoch that never committed, later than the cell's but earlier than the last record. That epoch was committed, and expired only the records before it.
- A coordinator took such an epoch from a probe between its election and its first commit, and the agreed time jumped without an epoch. A coordinator now takes no reading of another epoch.

**Cost.** These restarts begin an epoch, as a reboot of all hosts does. No format changed.

**Tests.** In `AgreedTimeTest`: `clockOfASupersededEpochDoesNotMeasureAnOutage`, `clockOfAnAbandonedEpochDoesNotMeasureAnOutage` and
`abandonedEpochDoesNotMoveTheClockOfACoordinatorBeforeItsFirstCommit`.
