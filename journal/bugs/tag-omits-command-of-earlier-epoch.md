# `tag set` omitted a command whose claim a truncation had withdrawn

**Found by.** An independent tester (a model), from reading. A unit test reproduced it. With the fix, a real cell named such commands after power failures.

**How it showed.** After a new epoch, `cancel` said that an earlier command "may have been carried out". `tag set` on its point named no command, and exited with 0.

**Cause.** Since [the claim's answer changed](restore-reports-executed-as-expired.md), two rules decided whether a command may have been claimed. The tag's rule looked only at the stored claim.

**Fix.** Both use `CommandState.mayBeClaimed`. A command that a tag or a cancellation had stopped is not named. The rule is part of the grid application, so it takes effect with a rollout.

**Cost.** The group cannot tell a lossless reboot from a rollback. So `tag set` also names a command that was waiting, or had expired unclaimed, at a reboot of all hosts, until it has a result or [is 10 minutes past its expiry](tag-names-long-expired-command.md).

**Test.** `ControlRoomTest.receiptNamesCommandsWhoseClaimsANewEpochMayHaveWithdrawn`.
