# A passed socket kept a slot's port after its rebuild

Found twice, by independent testers (models), also as `passed-socket-outlives-rebuild`. Fixed.

**Symptom.** A replica passed a TCP socket to a replica of another group over an abstract Unix socket. Two rebuilds later the holder
received 50 of 50 connections to the clean replica.

**Cause.** A port is reserved for a user, a socket keeps its creator's user, and all sandboxes share the network namespace, and with it the abstract sockets.

**Fix.** `restrict.pl` installs a seccomp filter before the replica starts. It refuses every call that can send a descriptor: `sendmsg`, `sendmmsg`,
`io_uring_setup`, and the 32-bit interfaces. The JVM uses none. glibc's resolver uses `sendmmsg`, so the script sets `RES_OPTIONS=single-request`.
A replica can also [connect to no abstract socket](abstract-sockets-on-old-kernels.md).

| option | why not |
| --- | --- |
| Landlock alone | It needs Linux 6.12. |
| `setpriv --seccomp-filter` | It needs util-linux 2.40; Debian 12 has 2.38. |
| A network namespace for each replica | It needs address translation on the message path. |
| A new user for each incarnation | A passed listener would still hold the port, and quotas are by user. |

**Tests.** `SandboxEscapeTest.commandSendsNoDescriptor` and `commandConnectsToNoAbstractSocketOfAnother`; both failed before. The original scripts enter
the sandbox as root with `nsenter`, so their processes do not descend from the replica and lack its filter. They were repeated with processes that start through the
sandbox's own `/restrict.pl`, after a check that the real replica has a filter: the descriptor is refused.

**Cost.** Hosts need Perl, and x86-64 or aarch64. `start` refuses to run if the filter cannot be installed.
