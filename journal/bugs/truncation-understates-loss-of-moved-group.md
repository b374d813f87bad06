# A truncation printed too late a time of loss for a moved group

Found by an independent tester (a model): `reproductions/core/truncation-understates-loss-of-moved-group`.

**Symptom.** Both shards of a move were truncated to before it. The source's line named no group, and the target's gave the moved group a time 33 s after its last remaining write.

**Cause.** Each line named the groups of the present placement. A group whose move is undone continues from the source's copy, so the source's time applies to it.

**Fix.** The source's line names the groups that have left it. It takes them from the placement too, since a replica's report of its rows can be seconds late.
The target's line names those whose rows only a former shard has, and says that they also lose what that copy lacks. It changes only the command's output.

**Not done.** The target's line and the repeated `group move` print no time for that copy, since no replica reports one. It is the time that the source's truncation printed.

**Tests.** `ShardRecovererTest.truncationNamesTheGroupsThatMayReturnToAnOlderCopy` and `SharedShardTest.listsMovedGroupOfWhichNoShardHasRows`. Both use new methods, so only the script can fail on the old code.
