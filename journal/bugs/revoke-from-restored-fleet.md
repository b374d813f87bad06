# `client revoke` succeeded and revoked nothing

Found by an independent tester (a model). Fixed.

**Symptom.** After the administrator's directory was restored from a backup, `client revoke` and `client add` exited with 0, and the stolen bundle still operated breakers.

**Cause.** `Provisioner` took the generation and the groups from local files. A group that held a greater entry ignored the update, and answered with success.

**Fix.** The new operation `READ_ROSTER` returns a group's entry. `Provisioner` reads it from every group that the client can have, revokes above the highest generation,
and reads again before it reports success. It goes above a revoked entry too, since the lost directory may have issued that generation offline. `client add` reads first as well.

**Test.** `RevocationIT.outdatedCopyOfTheDirectoryRevokesTheNewestBundleInEveryGroup`, which failed before.

**Cost.** Revoking a console now fails while any group of the fleet is down, though it takes effect in the others. `client add` for a new client waits twice for 2.5 s in place of once for 5 s.
Without the network it has to trust the directory, and says so.
