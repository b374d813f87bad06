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
