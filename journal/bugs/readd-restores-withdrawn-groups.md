# `client add` restored a group that `init` had withdrawn

Found by an independent tester (a model), in an unreleased fix. Fixed.

**Cause.** A revoked console's groups were inferred from the highest generation in the rosters, but a withdrawal gives one group its own generation.

**Fix.** A revocation records the groups in `CLIENT.withdrawn`.

**Test.** The end of `RevocationIT.groupThatWasWithdrawnAloneStaysWithdrawnAndAffectsNoOther`, and the tester's script.
