# The audit refused the keys of a group that moved back

Fixed in the checker. Found by an independent tester (a model).

**How it showed.** A group moved to another shard, and back before the first shard's slots were rebuilt. Its views then listed keys that had left them.

**Why the checker was wrong.** The rule keeps an excluded or rebuilt incarnation out. These incarnations never left their shard's view, and served its other groups throughout.
To hold the rule for a group, a move back would have to wait for 7 rebuilds.

**Fix.** With `--moves`, a key may return only in a view that brings a whole new quorum, and only from the last view before one departure.
A key that left its shard's view, before the move or during the absence, is still reported. Without the option the rule is unchanged.

**Tests.** `CheckerTest.acceptsReturningKeysOnlyAtTheArrivalInTheirShard` and `detectsKeyThatLeftItsShardBeforeTheMove`.
