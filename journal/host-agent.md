# An untrusted agent, and an unprivileged wormhole

**Problem.** The wormhole ran as root, and started, killed and erased the replicas. It could therefore not leave their machine, and root on one host had its keys.
This entry covers the first part of the remedy: nothing that the wormhole needs is on the replicas' side any more. **Root is not tolerated yet**, since both still share a machine.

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
  With the status outside, it has about 13,300 lines, against 13,228 before. What shrank is the code that runs as root, and the input that the wormhole believes.
- **A `chroot` changes no test.** The history harness steps the wormholes' clocks through a preloaded library, which the sandbox hid. That fault would have passed without any effect.

## Costs that were not measured

The agent runs at normal priority, and the wormhole ran it in real time. On a saturated host it may notice a killed replica later than the 40 ms of its poll, and the closed socket then reports it.
`gridcast start` forks for each replica, where the wormhole used `vfork`.

## What a separate machine still needs

- The link and the replicas' sockets over TCP, with the token written by the sandbox's script.
- The status over the link. The launcher's limits, CPU shares and capacity probes read it from the admin socket.
- **The placement.** A launcher learns it from its replicas, and uses it to refuse a rotated key that the cell has not published. Beside a wormhole there are no replicas, so the signed placement must cross the link too.
- `image pin` without a trial run, a bundle without `wormhole.key`, and the eviction of root on a schedule.

## A held request outlived its directory

`ContainmentTest` failed once: a replica was rebuilt before anything had killed it. The previous case's replica had restarted in its oversized directory, and was killed again.
That second request waited for the shard's budget of one in 10 s, and then ordered a needless rebuild. A held request now ends once no instance uses its directory.
