# Two `client add --groups` at once both succeeded, and the bundle lacked one group

Found by an independent tester (a model), in 5 of 9 tries. Two `image build` at once also collided on a staging directory.

**Cause.** Each command read the rosters and then wrote the bundle, without a lock. The directory's own lock was no use, since `dev` holds it while it runs.

**Fix.** `client`, `image build`, `init` and `upgrade` wait for a second lock, `change.lock`, and say so.

**Cost.** Such commands run one at a time, also for different clients.

**Test.** `GridcastCommandTest.waitsForAnotherChangeOfTheDeployment`.
