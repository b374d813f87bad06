# A group that moves back sees replica keys return to its view

**This bug is open.**

**Found by.** An independent tester (a model), with the history checker.

**How it shows.** A group moves to another shard, and back before the first shard's slots are rebuilt. Its views then list keys that had left them.
The checker and the audit report that as a violation. No client got a wrong answer.

**Cause.** Those incarnations never left their shard, so their keys were not retired. The rule that a key never returns holds for a shard's views, but no longer for a group's.

**Test.** None.
