# A forged table passed `restore`, and stopped its shard

**Found by.** An independent tester (a model) reproduced what [an earlier entry](forged-backup-stops-shard.md) suspected.

**How it showed.** A backup's rows referred to a value file that its manifest did not list. `restore` exited with 0, and one read ended every member of the shard, again after each restart.

**Cause.** `restore` decoded only the replica's own rows. A replica takes any inconsistency of its files for local damage.

**Fix.** `TableValidator` reads every row of every table, rebuilds the index, the filters and the summary with the writer's own code, and compares them. `ManifestValidator` checks the order of the tables,
each reference to a large value, and the counts of live bytes on which merges rely.

**Cost.** `restore` reads the row blocks twice more, on one thread: before it asks the groups, and before it sends them. It was not timed on a large state.

**Tests.** `BackupDirectoryTest.refusesAnApplicationRowWhoseValueIsInAnUnlistedFile`. `ManifestValidatorTest` has the other forgeries, and accepts 1,200 states of random checkpoints and partial merges.
