# Members waited for a checkpoint that they wrote slowly on purpose (fixed)

**Found by.** An independent tester (a model), as a regression of [the disk budget for checkpoints](correct-replica-exceeds-resource-limits.md). No release had it.

**How it showed.** Under scattered writes on 1 GiB of state, a console got no answer for 36.7 s, with no fault.

**Cause.** Above the disk budget a member starts no second uncommitted checkpoint, and stops applying when one is due. Only that start, or a commit, ended the pacing
of the checkpoint in progress.

**Fix.** Whenever a due checkpoint has to wait, those in progress are written at full speed.

**Cost.** Their writes can then delay the votes' syncs.

**Test.** `DeliveryTest.expeditesTheCheckpointInProgressOnlyIfApplyingWaitsForIt`.

## What is still open

Applying still waits for the rest of the checkpoint, at the disk's own speed. In one run after the fix, at a load average of 81, the longest pause was 6.6 s, and no write failed.
With 1,000 MiB of state that each checkpoint rewrote whole, one paused joiner, and 7 hosts on one machine at a load average of about 45, a pause took about 30 s, and 32 writes timed out.

The budget follows the present state, and can be far below the host's limit, which follows `state_mib`. A budget that followed `state_mib`
[got correct members killed](pinned-checkpoint-exceeds-disk-limit.md), and is undone. The budget also counts released checkpoints that wait to be freed; changing
that was not tried. `DeliveryTest.appliesEntriesWhileItsCheckpointsAreFarBelowTheHostsDiskLimit` is expected to fail.

## Outcome

[The LSM store](../lsm-switch.md) replaced the tree. The disk budget and expediting are deleted, with the test of expediting. `DeliveryTest.appliesEntriesWhileItsCheckpointsAreFarBelowTheHostsDiskLimit` passes.
