# Two `client add --groups` at once both succeeded, and the bundle lacked one group

Found by an independent tester (a model), in 5 of 9 tries. Two `image build` at once also collided on a staging directory.

**Cause.** Each command read the rosters and then wrote the bundle, without a lock. The directory's own lock was no use, since `dev` holds it while it runs.

**Fix.** `client`, `image build`, `init` and `upgrade` wait for a second lock, `change.lock`, and say so.
So does `dev`, while it upgrades its directory and rewrites the bundles; a developer (a model) found that omission by reading. It releases the lock before its hosts start,
so that a cell that never becomes ready blocks no other command.

**Cost.** Such commands run one at a time, also for different clients.

**Test.** `GridcastCommandTest.waitsForAnotherChangeOfTheDeployment`.
