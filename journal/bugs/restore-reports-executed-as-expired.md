# After a restore, an executed command was reported as expired

**Found by.** An independent tester (a model), on a real cell with a scripted outstation.

**How it showed.** A backup had a waiting command, which one gateway then executed. After the restore the
other gateway reported `expired`.

**Cause.** Only the first gateway's spool knew of the withdrawn claim. The group answered `EXPIRED` for each
unclaimed command of an earlier epoch.

**Fix.** It answers `ALREADY_CLAIMED`, so every claimant reports `unknown`. That also covers a truncation and
a forced start. The gateway does not wait 2 s for the result of a claim that the group does not have, so such
commands delay no new one. A refusal that the restored state has still gives `failed`, since the withdrawn
history had it too.

**Cost.** An application cannot tell why an epoch began. So a command that waited during a reboot of all hosts
is also `unknown`, although nothing was lost.

**Test.** `RecoveryScenarioTest.commandsOfEarlierEpochAreUnknownAndDelayNoOther`. `CommandsTest` and
`HistoryChangeIT` expected `EXPIRED` after a new epoch, and now expect `ALREADY_CLAIMED`.

**Why a lossless reboot cannot keep `expired`.** Release 0.4.0 promised `expired` for a late first claim, and also that `expired` means never written. Take two executions
in which a command commits at time T, and is claimed much later.

| first | second |
| --- | --- |
| All hosts lose power at T, and boot an hour later. | All disks are snapshotted at T. A gateway claims and writes the command. An hour later all hosts are rolled back to the snapshots, and boot. |

Every host then has the same disk, an empty `/dev/shm` and the same wall clock in both, and a standby gateway has an empty spool in both. So its claim gets one answer.
The manual allows restoring such copies, so that answer cannot be `expired`. `unknown` is true in both. Telling the application of a truncation or a forced start would not help, since neither execution has one.

**Not built.** A command that expired unclaimed before the last surviving entry of its own epoch was never granted in any history, and could stay `expired`.
That needs the end of each epoch in the group's state. It would change only the commands of a substation that was away before the outage.
