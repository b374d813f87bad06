# Members waited for a checkpoint that they wrote slowly on purpose

**Found by.** An independent tester (a model), as a regression of [the disk budget for checkpoints](bug-correct-replica-exceeds-resource-limits.md). No release had it.

**How it showed.** Under scattered writes on 1 GiB of state, a console got no answer for 36.7 s, with no fault.

**Cause.** Above the disk budget a member starts no second uncommitted checkpoint, and stops applying when one is due. Only that start, or a commit, ended the pacing
of the checkpoint in progress. The budget also followed the present state, and was 3 GiB where the host's limit was 17 GiB.

**Fix.** The budget is at least what leaves room for two more copies of the state under the host's limit. Checkpoints are written at full speed when a due one has to wait,
and from their start if the last one exceeded the budget.

**Cost.** Those writes can delay the votes' syncs. A small state can take up to 3 × `state_mib` of disk again. Applying still waits for a disk that cannot keep up with the checkpoints.

**Test.** In `DeliveryTest`: `appliesEntriesWhileItsCheckpointsAreFarBelowTheHostsDiskLimit`, `expeditesTheCheckpointInProgressOnlyIfApplyingWaitsForIt` and
`expeditesACheckpointFromItsStartOnlyIfTheLastOneExceededTheDiskBudget`.

| attempt | result |
| --- | --- |
| Only end the pacing once applying waits | The longest pause was 6.6 s, in one run at a load average of 81. |
| Leave released checkpoints out of the count | Not built: the host counts them until they are freed, and that waits for the checkpoint in progress. |
