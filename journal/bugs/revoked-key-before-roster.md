# After a format, a hostile member got a revoked key's request applied

Known from the design in [client-roster](../client-roster.md), and reproduced in the simulator by a developer (a model). Fixed.

**Symptom.** All hosts held a revocation that the group's state lacked. A hostile member proposed the revoked key's request while the roster's
updates were still committing, and it was applied.

**Cause.** A member accepted no request from a client until its host's roster had committed, but it voted for proposals by the replicated roster alone.

**Fix.** A member also refuses its vote for a key that its host's roster revokes. A commit needs 2 correct votes, so the key is useless unless 2 correct hosts lack the revocation.
An update in the host's own roster is exempt, since its signer may have been revoked later. Other hosts may lack that update and refuse it, so
it does not hold up the updates behind it.

**Cost.** One lookup for each request of a proposal.

**Tests.** `HostRosterScenarioTest.revokedKeyGetsNoVoteBeforeTheRosterHasCommitted`, which failed before, and `differentUpdatesOfARevokedAdministratorDoNotBlockItsRevocation`.
