# A truncation gave up data that was in a slot's other directory

**Found by.** An independent tester (a model), on a cell.

**How it showed.** A slot was rebuilt between the copy of `state/replicas` and that of the log. The backup had `group-0`, and the log named `group-0_1`.
`cold-start --accept-data-loss` gave up a confirmed value that only this `group-0` held, and the host erased it at the admission.

**Cause.** `LocalEndpoint` passed the other directory only during a rebuild.

**Fix.** Every replica gets it if it exists, unless the replica's own successor uses it. Its content is verified by digest, as in a rebuild.

**Cost.** None in ordinary use, where the directory does not exist. Where it does, a missing checkpoint is reported a few seconds later.

**Test.** `MissingBatchScenarioTest.restoresFromTheDirectoryThatARebuildHasReplaced`, for one rebuilt slot and for all 7.
