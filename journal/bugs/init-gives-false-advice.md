# `init` called an active client revoked, and named too few hosts to restart

**Found by** an independent tester (a model).

**How it showed.** After another copy of `fleet` had replaced a substation's key, `init` said that it "stays revoked until `gridcast client add`". That command would have locked it out.
After a new `base_port`, `init` said to restart the changed hosts, although all 7 need the new inventory and a restart.

**Cause.** The first message looked only at the bundle in the directory. The second was the same for every change of the placement's addresses.

**Fix.** `init` looks in the rosters, and says that the client is active with a newer bundle. It names all 7 hosts if a `base_port` or a `control_address` changes too.

**Tests.** `ClientListTest.initCallsOnlyARevokedClientRevoked`, which failed before, and `HostChangesTest.onlyAPortOrAControlAddressChangesTheControlChannel` for the condition of the second message.
