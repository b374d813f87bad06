# An untrusted agent, and an unprivileged wormhole

**Problem.** The wormhole ran as root, and started, killed and erased the replicas. It could therefore not leave their machine, and root on one host had its keys.
Now nothing that it needs is on the replicas' side, and it can run on [a machine of its own](#a-separate-machine). [Reinstallations](reimaging.md) evict root.

## Decisions

| question | choice | alternative |
| --- | --- | --- |
| Do the replicas' calls pass the agent? | No. Each keeps its own socket, so a commit gains no hop. | A relay needs one connection, but puts a process at normal priority on the commit path. |
| What tells a full disk from a crash? | A closed socket waits up to 20 ms for the agent's report. | The periodic report is 500 ms old, and a joiner fills the last 16 MiB faster. It would be restarted on its partial copy. |
| What keeps an old process from the next socket? | A random directory for each incarnation. | One listener with a token would let one slot's wrapper flood the others' connections. |
| Who knows a replica's pid? | The agent reports it, and only `status` shows it. | An agent that serves the status is needed only on a separate machine. |
| What is a lost link? | A boot of the host. The connection's id is the wormhole's boot id plus twice the count of ended connections. | A restart of the wormhole needs no new field, but lets a host remove a member of the cell log. |
| Who decides that a host is down? | Its own wormhole, which says so in its probes. | Peers could compare the reported silence with the host timeout, but that timeout can be as short as the interval of the probes. |
| A host that vetoes a pin | Silence becomes an error after 30 s. `--ignore-failures` tolerates 2 errors, and `host fence` removes the host. | Always tolerating 2 would let a forgotten copy cost 2 slots of every shard. |

A dead host must not become a suspect in every shard, so a suspect's host must have been heard. Requiring that after the accusation waited for a report and a probe,
and `HealthScenarioTest` missed its time for a replacement. An accusation of silence takes at least 3 s, so news from the 1.5 s before it is enough.

## The wormhole's user

The bundle, the JDK or the installation can be below a directory that only root enters.

| option | outcome |
| --- | --- |
| `CAP_DAC_READ_SEARCH` | It could read every replica's files. |
| Let a group enter the bundle | Copying a bundle resets that mode, on all 7 hosts at once. |
| A `chroot` with its directories mounted | Chosen. A deleted directory stays deleted in the mount, so the launcher creates and mounts it again. |

**It keeps one capability.** ext4 gives its reserved blocks to root or to `CAP_SYS_RESOURCE`. Replicas fill all disks at the same rate, so without it all cell logs would stop together.
The test machine lacks that capability, so only the fallback without it has run.

The launcher writes the replicas' output into `logs/`, which the wormhole owns. The sandbox therefore shows what the wormhole needs; it is no defence against a compromised one.

## The status

The wormhole exports its replicated state without the entries, and a few local facts. `StatusBuilder` and the status records now run in the reader's process.
The reflective writer stays, since the export needs it. The price is that the reader decodes the cell's state, so it must be of the wormhole's release, as the admin protocol already required.

## Wrong guesses

- **The wormhole would shrink.** About 1,050 lines of supervision left it. The frames, the link's rules and its socket added about as many, and the limits and the fence 300 more.
  With the status outside it had 13,313 lines, against 13,228 before, and TCP added 92. The audit file's writer then moved to the launcher, and the configuration became binary, which removed about 220. What shrank is the code that runs as root, and the input that the wormhole believes.
- **A `chroot` changes no test.** The history harness steps the wormholes' clocks through a preloaded library, which the sandbox hid. That fault would have passed without any effect.

## Costs that were not measured

The agent runs at normal priority, and the wormhole ran it in real time. On a saturated host it may notice a killed replica later than the 40 ms of its poll, and the closed socket then reports it.
`gridcast start` forks for each replica, where the wormhole used `vfork`.

## A separate machine

| question | choice | alternative |
| --- | --- | --- |
| Who serves the status, the audit log and the placement to the host? | The wormhole's launcher, on a port of its own, 100 requests a second. It asks the wormhole at most 10 times a second, and passes on no request. | Frames on the agent's link need lengths, and put them on the thread that orders. The price is that a process that runs as root reads a host's bytes; `launcher-request` fuzzes that. |
| Which way does the placement go? | Both, 4 times a second. A rotated key arrives beside the wormhole, and all other changes at the replicas. | |
| Why send the replicas' counters? | `cold-start` runs beside the wormhole, and without them would say that a truncation loses every moved group. | |
| Why copy the audit log? | A host's metrics, its dashboard and the benchmark read it there. | |
| One listener for the replicas, or one each? | One, with the token. | A port for each would need no token, but a firewall needs a fixed port. |
| A replica can connect its inherited socket again, and root owns that socket | `connect.pl` marks it once it is connected, and the host's firewall drops each SYN with that mark. | The design's privileged source port protects only the agent's listener. The socket could still dial anything as root. |
| The end of a silent outage | After the host timeout and 2 s without a new connection to the launcher, the agent drops its own. | The design needs no timeout for safety. But TCP learns of the end at a retransmission, up to 2 minutes later. |
| A network namespace on the wormhole's machine | None, since no replica is there. Its firewall tells the networks apart by interface. | |

### Runs

All on a shared machine of 32 cores whose load average was near 100, so only the checks and the counts are reliable.

| run | result |
| --- | --- |
| `attacks/hostile-hosts.toml` in one process, 3 runs | No violation, and 0 of 7,896 messages late in each. |
| the same as 15 roles with `--wormholes`, on loopback | No violation of safety. 23 messages were late, all in one second; the run's longest sync of a cell log took 130 ms. |
| Jazzer, 45 s each | No finding in 7.3 million inputs of `agent-frame`, and 2.7 million of `launcher-request`. |
| `attacks/three-hostile-hosts.toml` | It fails, with 91 wrong answers. |
| `one-group.toml` for 20 s, on one machine / separate / one machine | p50 4.69 / 4.76 / 4.96 ms, and 14.4 / 15.8 / 15.3 ms of CPU a message. TCP on loopback costs less than that spread; a real link adds its round trip. |

`audit/run scenario --separate-wormholes` ran once, at a load average near 100, through all of its phases, with a rollout beside 2 liars. Its 140,348 calls broke no promise of safety or availability.
It **failed** the deadline in 9,069 of 214,652 checks, also in the phase without a fault, so it says nothing about timeliness. `SeparateWormholeIT` follows the manual's steps for a rollout under load.

### A restored or formatted cell log

On one machine, the end of the cell log is copied to the replicas' disk, and `format` refuses a host with data. Separate wormholes lost both guards, and the design accepted that.
An independent tester (a model) wrote a scenario for each. We had thought that a host's position arrives too late, since a cold start waits for no host. But the check can be the host's:

- Each host stores every shard's branch and last index every 2 s. Its agent connects only after the cold start, and only if each shard's forks continue that position.
- So 5 correct hosts stay away from such a cell, which then cannot serve, and erases nothing. The wormhole gains no line and no input, and the position needs no signature.
- A forced start, a truncation and a replay are an operator's decisions, and pass. So does a branch with a checkpoint, since a host that was away for long cannot trace its own.

The price is one synced file every 2 s, and a restart of the replicas that follows the cold start by up to the agent's retry of 100 ms and a probe.

## A held request outlived its directory

`ContainmentTest` failed once: a replica was rebuilt before anything had killed it. The previous case's replica had restarted in its oversized directory, and was killed again.
That second request waited for the shard's budget of one in 10 s, and then ordered a needless rebuild. A held request now ends once no instance uses its directory.
