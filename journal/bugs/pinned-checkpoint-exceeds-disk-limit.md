# A larger disk budget for checkpoints got correct members killed

Found by an independent tester (a model), in one run. No release had it.

**How it showed.** With 1,000 MiB of state at a `state_mib` of 1,200, scattered writes and one paused joiner, the hosts killed the 6 other members at their disk limit, again at each restart.

**Cause.** A budget that followed `state_mib` counted a checkpoint at the state's size, without the padding of its blocks.

**Fix.** That budget is undone, which reopens [the pauses](paced-checkpoint-stalls-group.md) and [the released checkpoint](rebuild-loses-pinned-checkpoint.md).
With it, the longest pause had been 0.1 s and not 6.6 s. Counting allocated bytes is untried.

After the undo, the tester's case ran once more: no member was killed, and the files stayed at 4,317 MiB, below the limit of 5,648 MiB. The group did pause, for about 30 s.

**Test.** `DeliveryTest` has its earlier cases of the disk budget again. None models the padding.
