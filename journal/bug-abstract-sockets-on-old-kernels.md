# Before Linux 6.12, a replica can connect to the host's abstract Unix sockets

Found by an independent tester (a model), in the review that led to [listener-survives-rebuild](bug-listener-survives-rebuild.md). Open on kernels
without Landlock's scope for abstract sockets, and fixed on the others.

**Symptom and cause.** Abstract sockets belong to the network namespace, which replicas share with the host, and nftables does not filter them. A replica can
exchange bytes with another replica of its host, or with a service that listens on such a socket. It cannot send a descriptor.

**Tried.** A seccomp filter cannot read the address of a `connect`. It could refuse `AF_UNIX` altogether, if the replica inherited its wormhole's socket; that is not built.

**Test.** `SandboxEscapeTest.commandWithoutLandlockConnectsToNoAbstractSocketOfAnother`, which is expected to fail.
