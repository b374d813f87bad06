# A group in an added cell runs without the pinned extension

**Open.** Found by an independent tester (a model), on real hosts, in 2 of 2 runs. No fix has been attempted.

**Symptom.** An interlock extension was rolled out, and then a cell was added and pinned as the manual said. Its new group accepted a command that the first cell refuses, and was `healthy`.
That lasts until the cell's replicas are rebuilt, which takes 20 minutes by default.

**Cause.** New hosts get only the image of the first `init`, also in their bundles, and `group add` compares no application versions. So a replacement host from such a bundle halts the rollout too.

**Done.** The manual now says to restart the new hosts after the pin. In the tester's control, the command was then refused.

**Proposed.** `group add` refuses a cell's first groups while its shards run another application than the existing groups. A shard without groups answers no order, so that needs another way to ask.

**Test.** None in CI. `experiments/finds/operator/added-cell-lacks-pinned-image` shows it.
