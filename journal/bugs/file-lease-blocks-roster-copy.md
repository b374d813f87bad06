# A file lease delayed the copying of all groups' revocations

Found by an independent tester (a model). Fixed.

**Symptom.** One replica held a kernel lease on its `applied.roster`. Its host copied another group's revocation after 41 s, and not within 250 ms.

**Cause.** Opening a leased file blocks for 45 s, also for root, and one thread of `RosterCollector` served all groups.

**Fix.** A changed file is read on a thread of its own, one at a time for each endpoint. The start and the stop of a host wait at most 10 s for those reads.

**Test.** `RosterCollectorTest.fileLeaseOfOneGroupDelaysNoOtherGroup`, which failed before.
