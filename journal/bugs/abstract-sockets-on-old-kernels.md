# Before Linux 6.12, a replica could connect to the host's abstract Unix sockets

Found by an independent tester (a model), in the review that led to [listener-survives-rebuild](listener-survives-rebuild.md). Fixed.

**Symptom.** A replica could exchange bytes with another replica of its host, or with a service that listens on an abstract socket.

**Cause.** Abstract sockets belong to the network namespace, which replicas share with the host, and nftables does not filter them. Only Landlock
refused them, from Linux 6.12 on. A seccomp filter cannot read the address of a `connect`.

**Fix.** `restrict.pl` connects to the wormhole, makes that socket the replica's standard input, and then installs a filter that refuses `socket(AF_UNIX)`.
It also refuses every `socketpair` but that of two stream sockets, which the JVM needs: a datagram socket of a pair can send to any address, and
`SOCK_RAW` makes one too. The sandboxed monitoring server gets the same filter. The training of a start-up cache and the upgrade's replay have a network
namespace of their own, and keep Unix sockets.

`System.inheritedChannel` redirects the standard output and error to `/dev/null`, so the replica uses `jdk.nio.Channels` instead. The wormhole now looks for
the replica's process at its first call, since the connection precedes the JVM.

**Cost.** A sandboxed JVM cannot open its attach socket, so `jcmd` cannot reach it. SIGQUIT still prints its threads. Hosts need nothing new.

**Tests.** `SandboxEscapeTest.commandWithoutLandlockConnectsToNoAbstractSocketOfAnother`, which failed before. It hides Landlock as an older kernel would.
`IsolationTest` runs real replicas on the inherited socket.
