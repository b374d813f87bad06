# After a restore, a group that the backup lacks repeats its numbers

**Open.** Found by an independent tester (a model), on real hosts. It is what [an earlier fix](numbers-repeat-after-truncation.md) left.

**Symptom.** A group was added after the last backup. After a format and a restore it counts from 1 again, so an old `tag clear --tag 2`, acknowledgement or `cancel 1` acts on a new tag, alarm or command.

**Cause.** The base of the numbers comes from the row that an adoption writes. The placement founds the added group empty, and `restore` leaves it alone.

**Considered, from reading. None was built.**

| option | obstacle |
| --- | --- |
| `restore` loads an empty state into such a group. | The group may be in another backup, since `--groups` gives each cell its own path. It would then refuse its real data. |
| An added group takes its base from the time of its addition. | After a format it is a founder of its shard, and its executor cannot tell it from an initial group. A base for every founder gives all new deployments numbers of 16 digits. |
| `restore` writes the agreed time as a roster marker into each empty group that the backup lacks, and `getRestoreMicros` includes it. | The most promising: a roster does not count as data. It changes replicated results, also in the worker's reads, and so needs a rollout and a tester's run. |

**Tests.** `OmittedGroupTest.numbersItsTagsAboveThoseBeforeTheFormat` is expected to fail. The script of this name is in `experiments/finds/operator`.
