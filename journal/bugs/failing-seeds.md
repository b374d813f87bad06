# Simulator seeds that fail

Of 88,000 seeds, 18 failed. [The independent check](../independent-audit.md) has each range's commit; a seed replays only on that commit.

| seeds | failure |
| --- | --- |
| 16660, with `--timers --verified` | A correct console's subscription is denied. |
| 68055, with `--timers --extended` | After a power failure, an event has the right payload, and an expiry 120 ms before the reference's. Both had passed. |
| 73468 | The agreed time leads the true time by 8 s. |
| 60652 | An exclusion is not justified. |
| 60917, and 7 with `--restore`, such as 13926 | The cell does not converge. |
| 6, such as 57521 with `--verified` | A damaged pack index throws an unexpected type of exception. `ac9d3008` reports it as damage. |

**Causes.** An independent tester (a model) traced 11 of the seeds at ed36de5c, and confirmed each cause with a patch.

| seeds | cause |
| --- | --- |
| 16660 | [false-subscription-denial](false-subscription-denial.md) |
| 68055 | [extension-call-applies-after-expiry](extension-call-applies-after-expiry.md) |
| 73468 | [late-epoch-announcement](late-epoch-announcement.md) |
| 33065, 53021, 60917, 63686, 83069 | [kh5-slow-log-disk-stays-behind](kh5-slow-log-disk-stays-behind.md) |
| 13926, 63553 | The simulator's operator omitted the runbook's step of pinning an image with the backup's version. `RestoreSchedule` now takes it when no step is possible. `RolloutScenarioTest.backupOfADroppedVersionIsRecoveredOnceThePinnedImageKeepsIt` scripts that case without random faults. |
| 60652 | [ended-boot-wipes-slot](ended-boot-wipes-slot.md). It was first taken for a fault of the checker. |

With those two changes, 13926, 63553 and 60652 pass at ed36de5c. One more seed with `--restore` was counted without its number.
