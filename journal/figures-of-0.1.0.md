# The figures of release 0.1.0

Its benchmark sent no claims and followed no group stream. The machines and commands are those of
[Performance](../docs/performance.md) and [Performance on separate machines](../docs/fleet-performance.md), which have the current figures.
Runs on separate machines are single ones of commit `4439cb5`, with 7 hosts and 1 generator, unless stated.

## Workloads on 0.1.0

Semicolons separate runs.

| workload | limits | machine, commit | p50 | p99 | max | late | CPU a message | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `crash` | p99 20 | A, `65cf3f9` | 7.0 | 29.1 | 100 | 0 of 49,751 | 11.0 | **failed** |
| | | A, `4439cb5` | 5.0 | 12.3 | 93 | 0 | 8.8 | passed |
| | | B, `65cf3f9` | 4.6 | 9.4 | 107 | 0 | 6.8 | passed |
| | | B, `4439cb5` | 4.5 | 9.3 | 107 | 0 | 6.8 | passed |
| `blackout` | max 20 s | A, `65cf3f9` | 7.6 | 9,101 | 10,150 | 8,229 of 49,751 | 12.8 | passed; 19 did not complete |
| `attack` | none late, p99 10 | A, `65cf3f9` | 33; 20 | 268; 158 | 666 | 7,685; 1,164 of 327,817 | 9.3 to 9.5 | **failed** |
| | | A, `4439cb5` | 46 | 286 | 583 | 12,076 | 9.3 | **failed** |
| | | B, `4439cb5` | 26; 23 | 207; 129 | 530 | 3,708; 402 | 8.6 to 8.7 | **failed** |
| the same, `--data-dir /dev/shm` | | A, `65cf3f9` | 7.1 | 70 | 299 | 19 | 9.4 | **failed** |

At the commit tagged `baseline`, on machine A at another time, the p99 was 9.6 for `one-group`, 17.6 for `crash`
and 338 for `attack`, with 23,432 late.

In `attack`, every message was answered, about 60 hostile replicas and no correct one were excluded, and 66 to 70 planned
rebuilds completed. **The one disk causes nearly all of the late messages**, as the last row shows. The rest of the tail comes
from saturated cores.

`attack.toml` was also cut to 50 s after a 15 s warm-up, with its rebuild order at 25 s, and run alternately with the commit before
[CPU shares by load](background-cpu.md). The newer commit won 4 of 6 pairs, so on disk no gain is established:

| machine | commit | late of 153,027 | p50 | p99 |
| --- | --- | --- | --- | --- |
| A | `ed7db11` | 9,403; 5,843; 18,760 | 55; 44; 79 | 371; 338; 454 |
| | `65cf3f9` | 1,174; 31,332; 3,995 | 36; 114; 47 | 187; 460; 243 |
| B | `ed7db11` | 30,769; 419; 322 | 106; 31; 27 | 593; 155; 129 |
| | `4439cb5` | 7,051; 1,025; 5 | 45; 42; 24 | 296; 185; 102 |

| resource | target | measured on A at `65cf3f9` |
| --- | --- | --- |
| CPU a message | 2 ms | **missed**: see above |
| memory of a replica, PSS | 80 MiB | 53 MiB in `one-group`; 73 to 77 MiB in `attack` |
| control channel, all frames of the cell | | 348 kB/s with 1 group; 3.0 to 3.2 MB/s in `attack` |
| a checkpoint's longest pause of ordering | 5 ms | 4.1 ms in `one-group`; **missed** in `crash` (43 ms) and `attack` (59 ms), where the thread waits for a core |
| a rebuild with little state | 2 s | at most 0.85 s in `crash`; up to 7.1 s in `attack` |

## Rebuilds

These are from machine B. A 4 GB rebuild moves 4.35 GB over loopback, between directories on one disk. The limits
are 10 s for each rebuild, a p99 of 20 ms and no late message. Later rebuilds in a run are those of the attackers.

| workload | commit | each rebuild, s | p50 / p99 / max, ms | p99 during rebuilds | PSS, MiB | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `rebuild-4gb` | `65cf3f9` | 5.9, 6.5, 6.2 | 3.7 / 8.5 / 18 | 8.8 | 141 | passed |
| | `4439cb5` | 8.1, 7.5, 8.0 | 4.4 / 12.8 / 27 | 20.5 | 146 | passed |
| the same, `--overwrite-state` | `65cf3f9` | 6.0, 11.5 | 4.4 / 68.3 / 204 | 27.2 | 178 | **failed** all three limits; 1 late |
| | `4439cb5` | 5.6, 11.4 | 4.6 / 31.9 / 82 | 45.3 | 177 | **failed** |
| | `4439cb5` | 5.9, 7.1, 12.7 | 4.9 / 18.8 / 30 | 22.0 | 166 | **failed** |
| `attacks/rebuild-4gb-slow-state` | `65cf3f9` | 5.5 | 3.0 / 5.4 / 16 | 6.0 | 159 | passed |
| `attacks/rebuild-4gb-corrupt-state` | `65cf3f9` | 5.6 | 3.2 / 5.3 / 14 | 6.5 | 144 | passed |
| `rebuild-4gb` with 0.4 GB | `4439cb5` | 1.4, 1.3, 1.2, 1.2 | 3.2 / 9.2 / 24 | 20.2 | 217 | passed |
| the same, logging collections | `4439cb5` | 1.3, 1.3, 1.2, 1.2 | 3.2 / 6.3 / 14 | 7.9 | 146 | passed |
| with 8 GB and no silent members, logging collections | `4439cb5` | 10.6 | 3.2 / 5.6 / 16 | 5.8 | 157 | passed, with a limit of 20 s |

- **Time** is about 0.8 s plus 1.2 s for each GB at best. The aim of 5 s for 4 GB is missed.
- **The heap does not grow with the state.** After full collections it held 5 to 19 MiB with 0.4 GB, and 10 to
  21 MiB with 8 GB. PSS includes garbage from loading.
- **With overwrites** the ordered rebuild took at most 6 s. Each rebuild over 10 s was an attacker's. All 7
  members' checkpoints share the disk with the transfer, and this disk slows down after about 12 GiB of writes.
- **The longest checkpoint pause** was 4 to 35 ms against a target of 5 ms. That counter includes the loading of the
  state, when a young collection sometimes falls into the pause.

[journal/state-transfer.md](state-transfer.md) has the diagnosis and the runs of other commits.

## Beside BFT-SMaRt

BFT-SMaRt 2.0 (`681cec8`) with 7 replicas, on machine A and the same JDK. Its default mode has no client
authentication and no disk log. At peak it has 400 closed-loop clients for 15 s, and Gridcast has the fixed rate of
`peak.toml`. The first two rows ran alternately, with Gridcast at `65cf3f9`; the others are from an earlier series, with `60161e2`.

| system | runs | messages/s | p50 / p99 | CPU a message | PSS a replica |
| --- | --- | --- | --- | --- | --- |
| Gridcast | 3 | 58,000, up to 0.15% late | 72 to 79 / 151 to 171 | 0.13 | 376 MiB |
| BFT-SMaRt, default | 3 | 16,682; 16,467; 14,922 | 24 to 26 / 44 to 53 | 0.96 to 1.06 | 2.2 GiB |
| BFT-SMaRt, signed | 1 | 5,827 | 66 / 142 | 2.8 | 4.3 GiB |
| Gridcast | 1 | 83 | 4.9 / 10.8 | 14 | 51 MiB |
| BFT-SMaRt, default | 1 | 83 | 4.7 / 11.6 | 52 | 1,589 MiB |

That is 3.5 times the peer's peak on a seventh of its CPU a message, at 3 times its latency. The peer's rate
is a lower bound. Gridcast reaches this rate with the optimizing compiler and G1, which a group gets when it has at
least 100 substations and its machine has 4 cores for each replica. No attack was run at this load.

## Roofline

What one small message costs with direct votes:

| step | count | of which in series |
| --- | --- | --- |
| TLS records: 7 requests, 7 replies | 14 | 2 |
| Unix socket frames: votes and entries | 11 to 14 | 2 |
| control datagrams: votes, appends, acknowledgements, commit notices | up to 24 | 4 |
| `fdatasync`: 4 to 7 replicas, and 7 wormholes for each round | up to 14 | 2 |
| system calls, one to send and about two to wait and receive for each of those frames, and two for each sync | about 180 | |
| Ed25519 | 1 signature | 1 |
| bytes on the ordinary network for a 200-byte message | 4,800 measured | |

A proposal adds 6 TLS records, a hop and a signature check to each batch.

| cost on this machine | measured |
| --- | --- |
| write and `fdatasync` of a preallocated block | 0.3 to 0.45 ms, 0.15 ms of it CPU; 3 requests to the disk |
| the same in 210 processes: at 10,600, 15,800 and 19,000 a second | a median of 0.8, 1.5, and 3 to 13 ms |
| a dependent load in an 8 MB array | 110 to 160 ns |
| walking 256 KB: hot, and after a 12 ms sleep | 0.02 ms, and 0.3 to 0.8 ms |

**CPU.** The syncs alone cost about 2 ms, so that target cannot be met here at 83 messages/s. Most of the
rest is cache misses: a message wakes each of 14 processes several times, each finds its caches cold, and JVMs do
not share compiled code. The profile is flat. The same work costs 0.13 ms at 58,000 messages/s, where it is shared.

**Disk.** 30 groups need at least 10,000 syncs a second, and the wormholes up to 3,500, all on one disk.

## The full fleet

`muravia.toml` has 300 groups, 2,100 replicas, 600 of them hostile, and 9,216,852 messages in 360 s.
**Each group holds 8 MiB of state, not 4 GB.**

| hosts | generators | expired | late | p50 | p99 | p99 of commands | max | CPU | MiB per replica |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 35 | 15 | 0 | 324,479 | 54 | 275 | 208 | 895 | 7.7 | 85 |
| 35 | 15 | 0 | 351,117 | 54 | 290 | 225 | 1,084 | 7.6 | 86 |
| 35 | 15 | 0 | 357,797 | 56 | 299 | 231 | 1,306 | 7.6 | 86 |
| 21, at `65cf3f9` | 12 | 2,862 | 5,274,118 | 231 | 1,157 | 1,030 | 18,760 | 5.0 | 84 |

On 35 hosts no correct member was excluded, and no replica restarted without a fault. The generators sent 99% of the messages
within 1.2 ms of their time, and the control channel peaked at 11% of its budget.

**The bottleneck is the hosts' CPU.** Of 8 cores, replicas take 4.9, the tunnel 1.1, the wormhole 0.6, the benchmark 0.2 and
the hypervisor 0.2; 0.6 is idle. Before the attacks begin, the median is 25 ms and p99 about 100.

**21 hosts are overloaded**, with 0.2 idle cores each. That run excluded 7 correct members, and restarted 13 replicas without a fault. 11 rebuilds
were overdue, and 10 of the 300 ordered ones had not begun by its end.

## The control channel

`kill-300-fixed.toml` kills one replica in each of 300 groups within 6 ms, on 35 hosts at 25,000 messages/s. The coordinators appended
the median view 38 ms after its kill, and the last one 85 ms after the first kill. A view commits one round of the log later, which the report does not time.
The channel peaked at 5.4% of its budget. Of the messages, 0.5% were late, some of them before the kill; p99 was 150 ms.

Bytes for one group:

| workload | messages/s | control bytes of the group | whole control channel | ordinary network | p99 |
| --- | --- | --- | --- | --- | --- |
| `control-normal.toml` | 82 | 59 kB/s | 326 kB/s | 0.4 MB/s | 17 |
| `control-100x.toml` | 8,313 | 479 kB/s | 1,704 kB/s | 36 MB/s | 44 |
| `control-64kb.toml` | 82 | 60 kB/s | 355 kB/s | 73 MB/s | 22 |

The cap on a group is 4,000 votes per second for each voter. At 100 times the rate, the busiest host used 2% of its budget.

## Power loss

Both runs have 30 groups, 2,500 messages/s and 2 generators. The machines drop all unsynced writes, and their peers see connection
resets, not silence. The hosts' commands are started again 2 s later.

- **All hosts** (`power-loss-all.toml`). Nothing acknowledged was lost, and all 30,720 records were read back. Every group had a quorum
  9.3 s after the restart, and the backlog was gone after 12 s. 2,192 messages passed their 10 s expiry, which their senders were told.
- **The coordinator's host** (`power-loss-coordinator.toml`), during an alarm storm, with rolling rebuilds and one hostile replica per group.
  Of 264,281 messages, 8 were late at the loss, at up to 224 ms, and 10 when the attacks began. The storm alone had raised p99 to 120 ms.

## Rebuilds between machines

In `rebuild-4gb.toml` two members are silent, so the joiner has 4 sources. It fetched 4.35 GB in 20.7 s, or 210 MB/s. No message was late;
p99 was 46 ms. Just before the run, 6 TCP streams carried 427 to 504 MB/s into that host, and its disk writes 490 MB/s.

The bottleneck was not traced. The joiner had 4 idle cores, and a later transfer with 6 sources, into another host, ran at about 450 MB/s of 670.

The fleet's full state was not run: 2,100 replicas of 4 GB are 8.4 TB, or 240 GB on each of 35 hosts. Each group rebuilds one replica every 180 s.

| scope | rebuild traffic, on paper |
| --- | --- |
| the fleet | 300 × 4 GB / 180 s = 6.7 GB/s |
| a cell | 1.3 GB/s |
| a host | 190 MB/s received and written, and as much read and sent |

That is 15% of a 10 Gbit/s link. Reactive rebuilds come on top: under attack there were 3 for every 4 planned ones.

## Scaling

`scale-N.toml` has 10 groups, 833 messages/s and one generator per cell, rolling rebuilds and no attackers. **These hosts have 4 cores.**
The commit is `65cf3f9`.

| cells | sent | late | p50 | p99 | p99 of each cell | CPU |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 50,023 | 0 | 10.8 | 19 | 19 | 9.6 |
| 3 | 149,232 | 0 | 12.9 | 32 | 19, 28, 35 | 8.8 |
| 10 | 498,615 | 80 | 12.8 | 55 | 13, 20, 23, 23, 24, 26, 26, 29, 39, 132 | 9.0 |

Cells share nothing, but more machines include worse ones. The two slowest of the 10 cells each had a host that lost over 1 core to the hypervisor.

## One hour

`attack.toml` with `--duration 3600` and 3 generators. Of 9,023,616 messages, 5,896 were late; p50 was 23 ms, p99 92 and the maximum 778.
The slowest came while one generator lost over 1 core to the hypervisor. The run made 3,632 rebuilds, with none overdue and no correct member excluded.

| sum over the hosts, median of | minutes 0 to 5 | 25 to 35 | 55 to 60 |
| --- | --- | --- | --- |
| threads | 4,815 | 4,813 | 4,813 |
| descriptors | 14,391 | 14,336 | 14,398 |
| resident memory | 23.5 GiB | 25.3 GiB | 26.5 GiB |
| disk | 5.3 GiB | 5.8 GiB | 6.1 GiB |

**Memory did not level off.** A host gained about 370 MiB, of which its replicas' PSS explains 100. The rest is probably the wormhole's heap, which is
capped at 1 GiB, but was not measured separately. The disk's growth slows.

## Attacks in the manual of 0.1.0

**These results are of release 0.1.0**, whose ordering, rebuilds and state transfer differ from the present ones.

They are from commit `4439cb5`, shortly before that release, with JDK 25, on shared virtual machines with 8 AMD EPYC cores. One machine runs all 7 hosts, the clients
and the attackers, with the state on its virtual disk. Each row has 3 runs of about 2,000 messages, on 3 machines, each
directly after a reference run of `none.toml` on the same machine. No run was left out. Figures, the ratio included, are medians of the 3 runs
unless stated, and times are in milliseconds.

**No run had a message over 200 ms or a wrong result, or excluded a correct member.** The target for p99 is twice the
reference or 10 ms, whichever is larger. 41 of the 48 runs meet it. The median misses it for `flood-full-speed` and
`hostile-client-and-flood`, and barely meets it for `hostile-client`.

| workload | reference p99 | p99 | ratio, median / worst | runs on target | worst p99 / max | late | p99 in rebuilds | actions | attackers as members, s | to exclusion, median / max, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `silent` | 12.2 | 16.6 | 1.3 / 1.4 | 3 of 3 | 17 / 62 | 0 | 15.6 | 20,846 | 42 | 4.7 / 11.2 |
| `slow` | 23.6 | 43.3 | 1.7 / 1.8 | 3 of 3 | 120 / 186 | 0 | 52.2 | 4,534 | 44 | none |
| `censor` | 13.6 | 18.2 | 1.3 / 3.2 | 2 of 3 | 64 / 152 | 0 | 23.4 | 380 | 44 | none |
| `equivocate` | 16.6 | 14.9 | 1.1 / 1.3 | 3 of 3 | 22 / 42 | 0 | 22.4 | 10,474 | 44 | 22.1 / 22.1 |
| `lie` | 16.6 | 15.2 | 0.8 / 1.9 | 3 of 3 | 29 / 77 | 0 | 23.6 | 8,616 | 44 | none |
| `forge` | 18.0 | 16.9 | 0.9 / 1.8 | 3 of 3 | 24 / 49 | 0 | 23.2 | 4,198 | 44 | 22.1 / 22.1 |
| `false-ack` | 13.6 | 14.0 | 1.0 / 1.1 | 3 of 3 | 17 / 44 | 0 | 18.9 | 17,003 | 44 | none |
| `false-accuse` | 15.0 | 16.7 | 1.0 / 1.1 | 3 of 3 | 24 / 38 | 0 | 27.9 | 19,495 | 44 | none |
| `flood-10x` | 12.3 | 16.1 | 1.3 / 1.3 | 3 of 3 | 18 / 42 | 0 | 18.1 | 203,379 | 42 | 11.9 / 19.4 |
| `flood-full-speed` | 13.6 | 27.5 | **2.02** / 2.3 | 1 of 3 | 30 / 55 | 0 | 33.7 | 428,561 | 40 | 8.4 / 12.6 |
| `garbage` | 11.8 | 18.9 | 1.4 / 1.9 | 3 of 3 | 23 / 42 | 0 | 19.4 | 7,702 | 39 | 6.1 / 7.6 |
| `corrupt-state` | 12.7 | 11.6 | 1.0 / 1.0 | 3 of 3 | 13 / 33 | 0 | 13.2 | 884 | 44 | none |
| `slow-state` | 12.0 | 12.7 | 1.1 / 1.1 | 3 of 3 | 18 / 39 | 0 | 14.7 | 2,117 | 44 | none |
| `stolen-keys` | 11.3 | 12.5 | 1.1 / 1.3 | 3 of 3 | 21 / 46 | 0 | 12.6 | 700 | 42 | none |
| `hostile-client` | 16.6 | 32.6 | 1.96 / 2.6 | 2 of 3 | 44 / 141 | 0 | 32.6 | 74,478 |  |  |
| `hostile-client-and-flood` | 12.2 | 29.0 | **2.4** / 2.6 | 0 of 3 | 55 / 96 | 0 | 37.4 | 202,432 | 41 | 12.3 / 22.2 |

- The 48 references had a p99 of 4.8 to 95 ms. The worst runs of `slow` and `censor` were on a machine that lost 8 to 24%
  of its CPU time to other guests. The files also expect a fixed p99 of 10 ms, which 5 references and 3 attack runs met.
- Two attackers can be members for 44 s in all. An exclusion also waits for the group's other rebuilds, and for the budget
  for reactive ones.
- The attack ends after 22 s. `equivocate` leaves no evidence and `forge` shows its to only 3 members, so most of these attackers
  stayed members until then.
- In `hostile-client-and-flood` the last three columns are those of the flood. A full-speed flood's two attackers use
  about 1.5 of the 8 cores themselves.

The three costliest rows with the state on tmpfs (`--data-dir /dev/shm`), which takes the disk's stalls out:

| workload | reference p99 | p99 | ratio, median / worst | runs on target | worst p99 / max | late |
| --- | --- | --- | --- | --- | --- | --- |
| `flood-full-speed` | 5.4 | 10.5 | 1.8 / 1.9 | 3 of 3 | 13 / 23 | 0 |
| `hostile-client` | 9.6 | 9.9 | 1.6 / 1.8 | 3 of 3 | 17 / 48 | 0 |
| `hostile-client-and-flood` | 7.3 | 16.6 | **5.1** / 7.5 | 1 of 3 | 54 / 119 | 0 |

The other workloads, on disk:

| workload | runs | result |
| --- | --- | --- |
| `three-liars` | 5 | Each fails with wrong answers, as it must. |
| `alarm-storm` | 6 | Nothing late, max 94. Commands have a p99 of 14 to 33, below that of all messages (19 to 52) in every run. **5 runs miss the expected p99 of 20.** |
| `overload` | 5 | No violation. The slowest message takes 1.6 to 2.9 s, and latency is normal 2 to 4 s after the burst. Commands have a p99 of 0.9 to 1.4 s. **57 to 69% of them are refused**, since the substation's outbox is full: its acknowledgements wait behind its own telemetry. |

The two `rebuild-4gb` variants do not fit these machines; see [Performance](../docs/performance.md).
