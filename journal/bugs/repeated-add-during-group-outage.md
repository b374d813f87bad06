# A repeated `client add` took a partial revocation for a complete one

Found by an independent tester (a model), in an unreleased fix. Fixed.

**Symptom.** With one group unreachable, the third `client add` exited with 0 while the old bundle still worked there. Repeated after the outage, it dropped the console's other group.

**Cause.** The entries that were read back from the reachable groups were recorded as a revocation in all groups.

**Fix.** A group's answer changes only that group's entry. `CLIENT.withdrawn` holds the client's groups, and marks the revocation as pending until all have confirmed it. `add` first completes a pending one.

**Test.** `RevocationIT.replacementKeepsFailingWhileOneGroupIsUnreachableAndThenKeepsAllGroups`, which failed before.
