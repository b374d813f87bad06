# A revocation of 0.1.0 was listed as active after the upgrade

**Found by** an independent tester (a model).

**How it showed.** If another copy of the directory had revoked the client, commands to it were committed, and after a format its bundle was valid again.

**Cause.** Release 0.1.0 stored a revocation only in the client's session record, from which the upgrade took only the sessions.

**Fix.** `StateImporter.importClient` also enters the revocation in the roster. The manual's steps end with `client list`, which gives the hosts the signed
entries.

**Cost.** None. A cell that 0.4.0 or earlier has upgraded keeps its roster: repeat `client revoke` there for a client that is listed as active.

**Test.** `StateMigrationTest.keepsEventsSequenceNumbersRevocationsAndRows`, which had required the entry's absence.
