# A roster that was copied to running hosts revoked nobody

**Found by.** An independent tester (a model), on real processes.

**How it showed.** `init` revoked a console that had left the inventory, and said to copy `roster/` to the hosts. After that copy, and
after every slot's rebuild, the console's commands still committed.

**Cause.** A host read `roster/` once, at its start, and a replica read the host's file once.

**Fix.** `RosterPublisher` rewrites a group's file when its roster changes. A replica checks that file before it serves a client, at most once a second.

**Cost.** A host lists each group's roster directory every second. A replica drops requests until a new update is ordered.

**Test.** `RevocationIT.rosterThatIsCopiedToOneRunningHostTakesEffect`.
