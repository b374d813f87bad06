# After a power failure, `tag set` named a long-expired command as claimed

**Found by** a model. [A fix](tag-omits-command-of-earlier-epoch.md) caused it, and no release had it.

**How it showed.** A command had expired unclaimed, and had no result. After a new epoch, each `tag set` on its point said that it "is already claimed", and exited with 1, until 4,096 commands had followed.

**Which part is wrong.** For a recent command the exit code is right: [no host can tell](restore-reports-executed-as-expired.md) a power failure from a rollback that has withdrawn a claim.
But the text stated a claim as a fact, and a command that expired long ago can move nothing. A claimed one stays named until its result, which need never come for a withdrawn claim.

**Fix.** Such a command is named until 10 minutes after its expiry, at which any grant ended. The text says that its claim may be lost.

**Option not taken.** A command that expired before its own epoch's last surviving entry was never granted, so it could be omitted at once. That needs the end of each epoch in the group's state, through restores and moves.

**Cost.** After a rollback, an operation that takes over 10 minutes is not named.

**Test.** `ControlRoomTest.receiptOmitsUnclaimedCommandThatExpiredLongBeforeANewEpoch`.
