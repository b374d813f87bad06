# An upgrade forgot the clients whose bundles were moved

Found by an independent tester (a model), with the script `operator/upgrade-moved-bundles`. Fixed.

**How it showed.** A moved substation could not be read or commanded. `client add` for a moved console revoked nothing, and its stolen bundle operated a breaker.

**Cause.** The first roster came from the bundle files alone, and was then marked as complete.

**Fix.** `RosterBuilder` also lists each client of the inventory that has neither a bundle nor an entry. That also repairs the rosters of 0.2.0's own
upgrade. A console may have had further groups, so it gets an entry without access in each, and a revocation reaches them all. A client
outside the inventory leaves no trace in the directory; if it has a session in a group, the state's conversion enrolls it there.

**Cost.** Revoking such a console needs every group's confirmation.

**Tests.** `ReleasedBundlesTest.rostersListClientsWhoseBundlesWereMoved`, and `StateMigrationTest`.
