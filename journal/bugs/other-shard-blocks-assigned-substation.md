# While one shard was down, a console could not reach a substation of another

Found by an independent tester (a model). Fixed.

**Symptom.** `tag set` timed out in the wrong group, and with `--group` it claimed that the substation was not in that group.

**Cause.** Only a cell's first shard was asked for the assignments, and the guess that replaced its answer was taken as certain.

**Fix.** After 500 ms, or once the first shard has refused every connection, the others are asked too. A guess no longer contradicts `--group`.

**Rejected.** Asking all shards at once costs each command 7 handshakes for each shard.

**Tests.** `AssignedSubstationTest.anotherShardAnswersWhileTheFirstIsSilent` and `explicitGroupOverridesAGuess`.
