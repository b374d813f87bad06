# `restore` hid the tags of a revoked substation that had never sent a message

**Found by** an independent tester (a model), from reading. Reproduced on an executor's rows.

**How it showed.** A substation had been assigned a group, tagged and revoked. The check of `restore` accepted a deployment without that assignment, where a later `client add` gives it its default group, which has none of the tags.

**Cause.** [That check](new-deployment-hides-assigned-substation.md) counted a revoked substation only if it had a usage, and a tag counts towards its console's.

**Fix.** It also counts one with a row in the table of tags.

**Cost.** One range read for each revoked substation without a usage.

**Test.** `RestoredSubstationsTest.needsTheAssignmentOfARevokedSubstationWithATag`, which failed before.
