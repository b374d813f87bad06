# A copied roster never committed, and its group delivered no events

**Found by.** An independent tester (a model) of the changes to rosters, on real processes. No release had it.

**How it showed.** With 5 members up, a roster reached 3 hosts while a request of the client that it revokes was pending. Commands were then
confirmed, but never delivered.

**Cause.** After a void, a proposer put that request and the roster's update into one batch. The other members with the roster refuse a batch with a
revoked key, and they send no event until the update has committed.

**Fix.** A member drops the pending requests that its host's roster revokes, before it submits the update.

**Test.** `HostRosterScenarioTest.pendingRequestOfTheRevokedClientDoesNotBlockARosterThatArrivesLater`.
