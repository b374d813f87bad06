# After a restore, no member answered a running client

Found by an independent tester (a model).

**Symptom.** With an expiry of 1 h, none of 150 calls was applied in 45 s.

**Cause.** The client missed the restore and kept its session, whose sequence numbers the group took for early ones.

**Fix.** It sees the fork in its next lease, and opens a new session: the first call was applied after 0.1 s. See [event
identity](../event-identity.md).

**Test.** `ForkTest.runningClientOpensNewSessionAfterRestore`.
