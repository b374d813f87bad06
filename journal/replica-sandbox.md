# The replica sandbox

## Problem

A compromised wormhole breaks its whole cell, and it shares a host with up to 500 untrusted replicas.
The sandbox is entered on every rebuild, which must take under 2 s in all. The wormhole has to stay
small and JDK-only, so it cannot make the system calls itself.

## Options

Only the last was built. The others were rejected on paper.

| option | against |
| --- | --- |
| a systemd transient unit per replica | no systemd in containers or test machines, so the guards could not be tested there |
| bubblewrap or a container runtime | one more privileged dependency on every host |
| a helper in C, or the foreign function API | a native build; the API is not in Java 17 |
| a shell script over util-linux | one process per mount, and two waiting processes per replica |

The script takes 76 ms around `true` (one run), and a whole rebuild with little state 0.5 to 0.6 s with
or without it (`gridcast rebuild`, four runs over JDK 17 and 25). That is too little to justify more.

## Decisions

- **The replica is not PID 1.** The first sketch gave the JVM a parent-death signal and made it the
  namespace's first process. Hostile code can clear its own signal and outlive the wormhole. A root shell
  stays as PID 1 instead.
- **`chroot` rather than `pivot_root`.** The user has no capability with which to leave it, and the kernel
  refuses user namespaces to a process under `chroot`. That closes a large attack surface for nothing.
- **Paths are the same inside and outside.** The root is a small tmpfs with fresh parent directories, so a
  deployment under a 0700 directory works, no argument is rewritten, and the class archive's recorded
  paths stay valid.
- **The start-up cache is outside the image.** The digest is pinned in the cell log, so it must be equal on
  all hosts, but an AOT cache suits one JDK. The cache is therefore protected by ownership, not by digest.
- **The probe starts a JVM in the real sandbox.** Being root proves little: a container can forbid any
  single step.
- **`SCHED_RR` for the whole wormhole.** The worry was that its compiler and image hashing, at the same
  priority, would delay its event loop.

## Real-time priority, measured

The worst timer lateness of 7 wormholes while `dev --groups 30` starts 210 replicas, on 32 cores with a
load average of 100 to 140 from other work. Runs alternated.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| `SCHED_RR` | 55 ms | 61 ms | 29 ms |
| longest log sync in that run | 56 ms | 83 ms | 44 ms |
| normal priority | 242 ms | 154 ms | 263 ms |

With the priority, lateness never exceeded the longest sync, which runs on the event loop. Of three other
runs with it, two showed 66 and 80 ms. The first showed 850 to 910 ms on all 7 wormholes. Sync times were
not recorded then and it did not recur, so its cause is unknown. `status --json` now reports both figures.

## Left open

Memory and disk are in `resource-limits.md`, and CPU shares in `background-cpu.md`. A network namespace per replica is missing.

## Rules in detail

### Each claim and its tests

| it can | it cannot | shown by |
| --- | --- | --- |
| read the messages and state of its shard's groups; there is no confidentiality against a member | read the files of any replica but its predecessor, or the wormhole's or the authority's key | `IsolationTest` |
| lie to clients, and replay or alter requests | get a wrong answer accepted, or a request applied twice or without its client | `AttackLatencyTest`, `AttackEffectTest` |
| propose different batches to different members | get two committed at one position | `VotingTest`, `AttackEffectTest` |
| ignore, delay or censor requests, and flood members and its wormhole | make a correct client's message late | `AttackLatencyTest`, `WithheldBatchScenarioTest` |
| vote and accuse falsely | vote twice, or exclude a correct member | `VotingTest`, `AttackLatencyTest` |
| serve wrong or slow state to a joiner | get it installed, or keep the joiner from other sources | `StateTransferTest` |
| change, truncate, relink or keep a writable mapping of its files | change a file that its successor [reuses](../docs/concepts/storage.md#reuse-of-a-predecessors-files), or a file of the host | `FileTamperingTest`, `SealTest` |
| keep its key after a rebuild | keep a process alive, have a client accept that key once the lease has ended, or choose the key that a view names | `IsolationTest`, `LeaseTest`, `JoinerKeyTest` |
| bind its own ports and unused ones | bind another replica's port or its successor's, even while that one is down | `ContainmentTest` |
| cooperate with a hostile replica of another shard on its host | pass it a socket or directory, share a file, process or port with it, or make root change a file through a link | `CooperatingReplicasTest`, `SandboxEscapeTest`, `TreeEraserTest` |
| use memory, disk and descriptors up to its [limits](../docs/concepts/threat-model.md#memory-and-disk) | stay alive while its processes and files exceed them | `ContainmentTest` |
| report false figures to `status`, or have it show the pid of a child process | | |

### Guards

`gridcast start` refuses to run without these. `IsolationTest` exercises them on a real cell, and shows
that its probes of files, sockets, signals and control frames succeed without isolation.

| guard | mechanism | prevents |
| --- | --- | --- |
| own user | one ID per replica, no groups, no capabilities, `no_new_privs` | signalling or tracing others; gaining privileges |
| own file system | a mount namespace and a `chroot` that show the system's programs, the JDK, the image and the public configuration read-only, and only its own directory and socket writable; above its root is an empty file system | reading keys and other replicas' files; using another slot's socket or the admin socket; altering the image; creating user namespaces |
| own processes | PID, IPC and UTS namespaces, whose first process belongs to root and dies with the wormhole | any process surviving a rebuild or the wormhole |
| own descriptors | a seccomp filter refuses `sendmsg`, `sendmmsg`, `io_uring`, 32-bit calls, and the opens that would pass a [seal](../docs/concepts/storage.md#reuse-of-a-predecessors-files); it also refuses new Unix sockets, so the replica inherits the connection to its wormhole | a socket or directory surviving a rebuild in another replica; connecting to an abstract Unix socket |
| control namespace | the wormhole and the control interface are in a network namespace that no replica is in | putting a frame on the control channel |
| limits | 256 threads and 96 for each further group of the shard, no System V objects, a 64 MiB `/tmp`, no real-time priority, 2 MiB of retained output, first choice of the out-of-memory killer | starving the wormhole of processes or memory |
| own ports | the launcher keeps a socket of the replica's user bound to each of its ports | keeping a neighbour from restarting |
| priority | the wormhole runs under `SCHED_RR` once it has started | starving it of CPU |

Where the kernel lets the host use the `cpu` controller of its cgroup, each replica also gets a share of the CPU in proportion to its groups,
however many processes it starts. Until their deadline, joiners and their sources also divide up to a third of the host.
But while its shard has 6 members, a joiner gets a quarter of its share for its first 5 s, at most T_D / 8, so that its start does not delay the host's members.
A suspect that 4 members accuse of flooding or bad data gets an eighth of the mean share until its rebuild.
Without the controller the host prints a warning and runs.

The [firewall rules](../packaging/nftables) also keep a replica from connecting to anything but its cell's
replicas, from opening more than 20 connections a second to one of them, and from serving anything on the monitor's port.
