# `client add` issued other groups than the console was owed

Found by an independent tester (a model), in an unreleased fix. Fixed.

**Symptom.** A group that `init` had withdrawn during a pending revocation came back. A group that `init` had added for a moved bundle was never issued. From a backup, a revoked console got the inventory's groups.

**Cause.** Only a revocation recorded a client's groups, and `add` read the directory after the groups' answers had replaced its entries.

**Fix.** `CLIENT.withdrawn` holds the groups of the next bundle. `init` updates it whenever it cannot issue one, and an issue deletes it. `add` notes the directory's groups before it asks the groups.

**Test.** `DeploymentTest.remembersTheChangedGroupsOfAConsoleThatGetsNoBundle`, which failed before. The backup's case is covered only by the tester's script.
