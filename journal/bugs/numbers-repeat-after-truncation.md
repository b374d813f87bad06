# After a truncation or a rollback, an old number named a new tag or alarm

**Found by.** Three independent testers (models), on real cells. Their scripts are `numbers-repeat-after-truncation`, `truncation-reuses-numbers` and `truncation-reuses-tag-and-occurrence`.

**How it showed.** After `cold-start --accept-data-loss`, crew A's `tag clear --tag 1` removed crew B's tag, an acknowledgement hid an unseen alarm, and `cancel 1` stopped another command.

**Cause.** [The base of the numbers](acknowledgement-hides-alarm-after-restore.md) rose only at a restore from a backup.

**Fix.** Tags, occurrences and history entries take their base from `getRollbackMicros`, which also gives the start of every epoch after the group's first. [Commands](truncation-reuses-command-numbers.md) jump only at a truncation or a forced start. At the first change of its epoch under the revised rules, a group stores the epoch that has ended.
Each call compares its own epoch with that row, so a replayed call gets the number that its client was given.

**Why every epoch.** The wormhole knows of a truncation and a forced start. But [no host can tell](restore-reports-executed-as-expired.md) a reboot of all hosts from one with restored disks.

**Cost.** One row. Those numbers have 16 digits after any cold start that begins an epoch, also if nothing was lost. A client of 0.4.0 [gets the history's counts instead](released-client-omits-alarms-after-epoch.md).

**Not covered.** A format without a restore, a truncation to before the group's first view, and a rollback to before the activation of this release or into the pause of a move.
The state that remains has no record of an earlier epoch then. An added group [is covered](restore-repeats-numbers-of-added-group.md) in the first two cases.

**Tests.** `RollbackTimeTest`, and `RestoredNumbersTest.truncationRepeatsNoTagOrOccurrence`.
