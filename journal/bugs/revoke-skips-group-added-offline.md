# A revocation from a backup skipped a group that was added offline

**Found by.** An independent tester (a model), on real processes.

**How it showed.** One copy of `fleet` gave a console another group without the network. `client revoke` from a backup succeeded, and the
bundle still worked in that group.

**Cause.** The revocation went only to the groups that had an entry for the client.

**Fix.** It goes to every group that the client can have.

**Cost.** Revoking a console writes a roster file for every group and host.

**Test.** `RevocationIT.outdatedCopyRevokesAGroupThatWasAddedOffline`.
