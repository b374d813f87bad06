# Backups of stopped hosts, taken one at a time, restored a group that stayed down

**Found by.** An independent tester (a model), on a cell.

**How it showed.** Each host in turn was stopped, copied and started under load. In 4 of 6 restores a group had `data_missing` for good.

**Cause.** A batch commits on 4 votes, so the last host's log named batches that its own replica had not stored, and all other backups were older.

**Fix.** `cold-start --accept-data-loss` [truncates the log](../log-truncation.md), and the runbook lists that as a step of such a restore. With that step
added to the tester's script, all 6 restores served. Four needed it, and gave up 15 to 19 entries of a group, with the views of the restart among them.

**Cost.** Such a restore still needs the command. A stop that first lets the replicas store all that the log names was not built: the log also
holds records that commit only at the next cold start, which no replica has been told of.

**Test.** `MissingBatchScenarioTest.restoreOfBackupsOfRunningHostsRestoresTheGroup`.
