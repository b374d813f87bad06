# A host whose own name resolved to loopback printed `ready` and served nobody

Found by an independent tester (a model). Fixed.

**Cause.** Debian's installer maps a machine's own name to 127.0.1.1. With names in the inventory, the replicas listened and dialed there, and the
check of the ports passed, since the address can be bound.

**Fix.** `start` refuses an `address` or `control_address` that resolves to loopback if a peer's belongs to another machine, and names both.

**Test.** `PortsTest.refusesAnOwnNameOnLoopbackIfAPeerIsOnAnotherMachine`, which failed before.

**Cost.** None.
