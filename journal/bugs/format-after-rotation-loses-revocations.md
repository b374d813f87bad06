# A format after an authority rotation lost roster entries

**Found by** an independent tester (a model).

**How it showed.** Commands to revoked substations were committed, in groups with more than 256 clients.

**Cause.** A host kept an update only if it had a new entry. So it had most entries only under the administrator's old key, and after a format the group skipped
those that followed that key's revocation.

**Fix.** In `RosterStore.addUpdates`, an update of a revoked signer covers no entry, and is not added: that also keeps a hostile replica with a revoked
administrator's bundle from planting revocations on its host. `readUpdates` puts such updates first, which repairs the rosters that hosts have already.

**Cost.** A host stores its rosters once more after each rotation of the administrator's key.

**Test.** `RosterStoreTest`.
