# Stored replies pushed correct replicas past the disk limit

Found by an independent tester (a model). Fixed.

**Symptom.** 800 substations each held their 4 MiB of stored replies, with `state_mib = 128`. All 7 hosts killed their replicas, and each restart.

**Cause.** The limit allowed a constant 2 GiB for all that is on top of `state_mib`, but replies, outboxes and reserves are for each client.

**Fix.** The limit follows the largest size of the state that the wormhole has agreed on since the host started. That is the third largest
report, which 2 hostile members cannot raise. A host with a new disk learns it too. The monitor reads it every 5 s, and before it kills for space.

**Rejected.** A bound on a group's replies would take from a client the 4 MiB that it is promised, and leave outboxes and reserves.
Adding every client's allowances to the limit would give a hostile replica 85 MiB for each client at the default settings.

**Cost.** One status call every 5 s. Disks must have room for what the clients really store.

**Test.** `ContainmentTest.diskLimitFollowsTheLargestStateThatTheGroupHasReported`.
