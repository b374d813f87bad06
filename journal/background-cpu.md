# What attacks and rebuilds cost, and who waits for it

**Problem.** In `attack.toml`, attacks and rebuilds added about 8 cores to the 20 of the fault-free load.

## Where the CPU went

`attack.toml` cut to 5 groups, one for each attack mix, at 417 messages/s on 8 cores (`9f27226`, one
run, `perf` over 40 s, 23 starts). Milliseconds of CPU per second:

| process | ordering | compiler | handshakes | state | other | total |
| --- | --- | --- | --- | --- | --- | --- |
| replicas under 3 s old | 309 | 346 | 141 | 106 | 65 | 967 |
| replicas 3 to 12 s old | 316 | 110 | 136 | 10 | 27 | 599 |
| older replicas | 2,403 | 137 | 263 | 115 | 73 | 2,991 |
| generator | 271 | 127 | 85 | | 95 | 578 |
| wormholes | 1,018 | 12 | | | 122 | 1,152 |

A start costs about 2 s of CPU, a third of it compilation. Nine in ten handshakes are the attackers'
(`forge`, `garbage`, `stolen_keys`), so that group takes 1,406 ms/s and the flooded one 1,133, where the
others take 558 to 838. A handshake's profile is flat: 1.2 ms for both ends when warm, 6 ms for a JVM's
first 15, of which the public-key operations are about a third.

Most of this work is not urgent. It delays messages because the kernel lets a running thread finish
its slice, about 3 ms, before a woken ordering thread gets that core.

## Scheduling classes

A script moved the compiler, handshake and transfer threads, and whole replicas in their first 0.6 s,
between classes every 2 s within one run, since whole runs differ by a factor of 2. Each figure is the
median over about 17 one-second windows of that window's p99, in milliseconds, at 280 messages/s. The
three machines were 65%, 88% and 94% busy.

| background threads | series | 65% | 88% | 94% |
| --- | --- | --- | --- | --- |
| as before: one autogroup per replica | 1, 2, 3 | 15.8, 17.6, 18.4 | 62, 50, 37 | 106, 140, 141 |
| no groups at all | 1 | 13.5 | 70 | 141 |
| no groups, `SCHED_IDLE` | 1 | 11.2 | 44 | 72 |
| one cgroup with one replica's weight | 2, 3 | 16.8, 15.4 | 35, 37 | 110, 109 |
| the same, and a 0.5 ms slice for ordering threads | 3 | 15.2 | 36 | 143 |
| one cgroup with an eighth of that weight | 2 | 13.4 | 39 | 103 |
| one cgroup with `cpu.idle` | 1, 2, 3 | 11.0, 11.0, 12.4 | 36, 30, 31 | 68, 91, 91 |

Only the idle class helps every time: a woken thread preempts it at once, and counts its core as free.
`SCHED_IDLE` needs a flat hierarchy, in which a replica with 256 threads has 256 shares.

## Why only young replicas use it

A collection waits for every thread that is running Java or VM code. If such a thread is starved, the
ordering thread stops too, for up to a second on paper. Hostile neighbours that spin could do that to
every member, and could starve joiners for ever. So a joiner is idle for at most 3 s, and its compiler
for 8 s more. The group has just done without that replica, so it tolerates its
stall. The price is up to 3 s on each rebuild while the host is saturated.

The sandbox's root shell moves the threads, so a replica has no access to a cgroup file. It only writes
one byte to a pipe when it is admitted. Each replica also has its own cgroup: before, every `setsid` gave
it another autogroup, and with it another share.

Whole runs of that workload, alternating, with the handshake threads still idle for 15 s; p99 in ms:

| machine | before | after |
| --- | --- | --- |
| 65% busy | 29.1, 28.4 | 17.3, 15.9 |
| 88% busy | 65, 72 | 62, 52 |
| 94% busy | 243, 225 | 184, 131 |

That first version had a fault. With 20 groups on 8 cores, three young members were excluded as silent,
presumably because their links could not open. The handshake threads now leave the idle group at
admission, and a new member starts with the extended timeout.

The machines have cgroup version 1. Version 2 was checked in an emulated Linux 6.1, with the sandbox
around a shell script and without a whole cell.

## Handshakes of convicted peers

A member resets all but 2 connections a second from the address of a peer that it has convicted. That
cut a correct member's handshake thread in the `forge` and `garbage` group from about 63 to 42 ms/s (one
pair of runs), and all replicas' by 3%, 21% and 18% on three machines. Latency showed no gain. The rest
is the stolen keys' probes, and the 4 s before all members have proof. For this the benchmark gives each
local host its own loopback address, as a deployment does.

## Suspects

With direct votes, the attackers' own processes were the largest extra: each `garbage` replica took about
440 ms/s for its dials and their compilation. The host now reads its wormhole's status every second, and
marks a suspect's own group idle. That needs no code in the wormhole. The attacks' action counts did not
change, since these machines still had idle time. p99 in ms at 200 messages/s, alternating:

| machine | before | after |
| --- | --- | --- |
| A | 38, 82, 53 | 28, 38, 41 |
| B | 53, 62, 46 | 50, 38, 46 |
| C, saturated | 68, 58, 68 | 86, 60, 49 |

It won 6 of 9 pairs, so the gain is not established. At 30 groups it matters more; see below.

In those runs the tail belonged to the machine, not to an attack: on A and B the five groups' p99 ranged
from 24 to 44 and from 31 to 56 ms. Messages within 1 s of a view had 50 and 49 ms against 33 and 43
otherwise, those in an attack's first second 39 and 64, and those after an admission 37 and 44.

## No thread of a correct member may be idle

A shortened `attack.toml` on the 32-core machine, with state in memory and a build running in the idle class
beside it (`2361202`), stalled several groups for up to 4.3 s, and reported `stolen_key_accepted` 6 times. Its
details were overwritten before they were read, so the cause is inferred. Other idle work starves our idle
groups completely. A young member then stops at its next collection, and with 2 attackers and a rebuild its group
has no spare voter. A starved suspect reads no new view, and so goes on answering a removed key.

So the compiler now leaves the idle group at admission.

**Wrong guess: the suspects' throttle could go too,** since its gain was not established at 5 groups. At 30
groups most suspects wait long for the cell's rebuild budget. Without the two throttles (`5e6258a`), compilers
and handshakes took 6.3 cores in place of 1.8, and `muravia.toml` went from 6% late to 16% (one run each). So
suspects are idle again. The price is that a starved suspect may answer a removed key for some seconds. In
`muravia.toml` at `121be95`, two such answers came 5.5 and 6.6 s after the removal: within the lease, but the
benchmark counts every answer.

## No idle group at all

With only joiners and suspects idle (`fa94dbe`), a full `attack.toml` still stalled a group for 3.8 s, from the
start of a rebuild until its end. With only joiners idle (`5e6258a`), two runs of `muravia.toml` had rebuilds of
400 s, and excluded 19 and 16 correct members as silent. The likely cause, not traced: moving a task between
groups, and creating a thread, take global kernel locks, and a starved task can hold them. A source that then starts
a worker blocks with the JVM's thread list locked, and its next collection stops the replica.

So both now have a small weight, which bounds the wait: half a share for a host's joiners, an eighth for a
suspect. The first table shows what that gives up against the idle class.

## Rejected on paper

- **That budget for every peer's address, convicted or not.** It would remove most attackers' handshakes. But a
  hostile replica of another group has the address of a correct joiner, and could spend its budget at 60
  connections a second, where it needs thousands today.
- **A memory cgroup for each replica.** See [resource-limits.md](resource-limits.md).

## Compiling less

Each slot of 3 groups ran with other flags, over about 9 rebuilds each. Median milliseconds of CPU in a
replica's first 30 s, on a slow machine:

| flags | ordering | compiler | sum |
| --- | --- | --- | --- |
| as they are, thresholds × 0.3 (two slots) | 3,454; 3,324 | 1,039; 996 | 4,493; 4,320 |
| thresholds × 1 | 3,591 | 826 | 4,417 |
| thresholds × 3 | 3,972 | 687 | 4,659 |
| thresholds × 2, and × 0.15 for our packages | 3,629 | 799 | 4,428 |
| no customized method handles | 3,390 | 1,106 | 4,496 |

What the compiler saves, the interpreter spends, and on the thread that matters. The flags stay.

## Shares by load, and the generator's own waits

`attack.toml` cut to 50 s after a 15 s warm-up, on 32 cores with the state in memory, since the disk was too
unsteady to compare anything. Each row adds to the one above. They are single runs beside other work, so only
large steps mean something; `docs/performance.md` has the alternating comparison.

| change | late of 153,027 | p50 | p99 | p99 of the generator's lateness |
| --- | --- | --- | --- | --- |
| `ed7db11` | 10,382 | 33 | 479 | 175 |
| all of the generator's threads have real-time priority | 5,970 | 26 | 287 | 1 |
| a group's share follows its load (set by a script, which missed the burst) | 2,138 | 20 | 224 | 1 |
| the same in the host; compiler, handshakes and transfers at nice 10; priority for commands | 841 | 13 | 167 | 1 |
| only the compiler at nice 10 | 276 | 15 | 129 | 2 |
| half as many log rounds while many groups share them | 286 | 13 | 126 | 0.3 |
| no share below 1 (two runs, with a safepoint log) | 770; 319 | 13; 12 | 158; 152 | 0.3 |

- **A third of the tail was the benchmark's.** Its client threads had real-time priority, but a safepoint waits for
  every thread, and a starved sampler held one for up to 170 ms. Raising the threads once was not enough, since
  more start later. Raising the compilers too made bursts worse on 8 cores, so they are left out.
- **Equal shares starve the busiest groups.** With 170 runnable threads a replica gets a fifth of a core. The
  four busiest groups had 89% of the late messages. The weight now follows the group's commits, which the wormhole
  counts. A replica's own CPU use would be a better measure, but a hostile one would spin to earn it. A quiet
  group keeps a whole share, so that a hostile client of another group cannot take most of it.
- **Nice values act across control groups too.** The kernel divides a group's weight among its threads by their
  load, so a niced compiler yields to other replicas while its own ordering thread is busy. Java threads at nice
  10 seemed to be worse, presumably because they delay safepoints.
- **Halving the rounds** lowered the control channel's bytes by 11%, and so the log's syncs. Latency showed no change.

Tried and not kept:

- **A replica that sleeps until 10 or 20 ms after its last wake-up,** alternating every 7 s on the disk. It raised the idle time
  from 9% to 14 and 18%, and cut the disk's writes from 25,900 to 18,500 and 16,700 a second. The windows' p99 was 179
  to 344 ms without it, and 208 to 239 and 243 to 362 with it.
- **Other young generations,** one for each host in one run. Pauses over 100 ms in 35 s: 22 as it is, 12 with promotion
  after one copy, 19 with none, 19 with 16 MiB, 16 with 4 MiB. That is too weak to risk more full collections.

Alternating on the disk, these changes together won only 4 of 6 pairs: there the disk decides. With the state in memory the full
`attack.toml` has 19 late messages, so the next step is one sync for all replicas of a host. That needs a host process that holds
their batches, since they cannot share a file.

What remains: most late messages fall in a rebuild, when the quorum needs all 4 correct members. A young
collection takes 3 ms of CPU, but 13 ms at the median and over 100 ms in 6% of cases, since its thread waits for a core.
