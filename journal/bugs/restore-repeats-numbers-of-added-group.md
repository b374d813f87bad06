# After a restore, a group that the backup lacked repeated its numbers

Found by an independent tester (a model), on real hosts. It is what [an earlier fix](numbers-repeat-after-truncation.md) left.

**Symptom.** A group was added after the last backup. After a format and a restore it counted from 1 again, so an old `tag clear --tag 2`, acknowledgement or `cancel 1` acted on a new tag, alarm or command.

**Cause.** The base of the numbers came from the row that an adoption writes. The placement founds the added group empty, and `restore` leaves it alone.

**Fix.** If a placement record founds a group empty and has an assignment for it, the group stores that record's time, and `getRestoreMicros` includes it.
Only `group add` and `group move` create an assignment, so a new deployment's initial groups count from 1. The record is in the log, so all replicas agree.
The row is written only under the revised rules and only at the founding, so a group that 0.4.0 has added keeps its numbers. The same rule fixes [the forced start](forced-start-repeats-numbers-of-added-group.md).

**Cost.** An added group has numbers of 16 digits from its first day, since it cannot tell its first founding from a later one. A moved group has them after a format. One more row, which each new number reads.

| considered | why not |
| --- | --- |
| `restore` loads an empty state into such a group. | The group may be in another backup, since `--groups` gives each cell its own path. It would then refuse its real data. |
| `restore` writes the agreed time as a roster marker into each empty group that the backup lacks. | It misses a forced start, and the calls between the format and the restore. |
| The shard stores the time of its last truncation for later groups. | It misses a format, and changes the checkpoint's metadata. |
| The base is the start of the epoch, in the row of the truncations. | Two cells can begin within one second, and a lost cell's group can be added to the other. |

**Not covered.** An initial group that never moved counts from 1 after a format, until a backup of it is restored. Its log equals that of a new deployment.

**Tests.** `FoundingTimeScenarioTest`, of which 5 cases failed before, and two cases of `RollbackTimeTest`. The script of this name in `reproductions/operator` failed before, and passes.
`OmittedGroupTest` was the expected failure. Its groups had no assignment, and so were initial ones, which must count from 1. It now founds them as added groups, with the same assertion.
