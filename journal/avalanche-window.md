# A window on released requests keeps an avalanche out of the log

**Problem.** In `grid-shard.toml` the avalanche took 8 to 18 s, and [commands waited seconds](wide-area-avalanche.md) behind their group's committed alarms. The benchmark's own threads also starved the cell.

**Commands now take tenths of a second where they took seconds, but some are still late, and the alarms miss their second.**

## Results

`experiments/avalanche/cut-workload` cuts `grid-shard.toml` to 16 s around its avalanche, with 2 silent members and rebuilds. It has 810 commands. The commits alternated on a machine of 32 cores that ran nothing else,
**but lost cores to other guests in all runs but one.** `a9a1bfa9` also has the old instrument, and lacks other changes to CPU time and rounds. Times are in milliseconds.

| | `a30cb180` | `a9a1bfa9` |
| --- | --- | --- |
| stolen cores | 0.1; 7.7 | 3.6; 3.4; 8.0 |
| late commands | **35; 218** | 295; 293; 306 |
| slowest until its substation may act | 405; 1,145 | 8,405; 3,179; 14,339 |
| p50 of that, and of the commands' own commit | 50.5 and 50.6; 83 and 80 | 55 and 55; 55 and 55; 93 and 91 |
| commands that needed a claim | 18; 52 | 290; 235; 300 |
| slowest alarm until its sender's answer | 1,024; 2,955 | 8,427; 2,955; 13,466 |
| until its last follower | **6,273; 8,533** | 21,461; 15,200; 24,109 |

A third run of `a30cb180`, of the whole workload, did not start for want of `nft`. With **150 followers** on loopback, in one run there, 10 commands were late, by up to 140 ms, and alarms took 7.8 s.
On 18 shared cores, with three `watch` processes suspended before the avalanche, the slowest command's delivery took 274 ms. That run had no control without them.

## What stands in the way

- **Commands.** In the undisturbed run, 19 of the 20 that their substation got late had a grant, and took at most 247 ms. All fell in the avalanche's two seconds. On shared cores, a commit then takes 55 to 100 ms (median) in place of 20,
  and the way back 70 to 80 in place of 30. A lost segment adds 40 or more.
- **Claims.** A command whose predecessor has no result yet needs a claim, which follows its substation's own alarms.
- **Alarms.** They were answered within 1.02 s, and the rest is their way to the slowest of 30 followers in one JVM. The cause is not traced, and 18 shared cores did not show it: there the same cut, with 20 s of warm-up, answered the alarms within 3.0 s, and no follower was over 0.62 s behind a commit.
  A model of the bulk window under this loss carries a connection's 6 MB in 0.9 s, so it is probably not that.


## The instrument

| change | effect, in single runs on a shared machine |
| --- | --- |
| A link takes whole TCP bursts from its TUN device, and splits one only around a lost segment. It polls on a tick of 250 or 500 µs, on one thread. | 1.9 cores in the avalanche, against 3.5, and 1.0 before it, against 1.7. The probe still measures 10.4 ms, 30.4 ms and the loss. 40% of the rest is the timer's wake-ups. |
| The followers' threads, the collector and the history's writer run at normal priority. The history's queue has no lock. | Not measured by itself. They take 3 to 4 cores, which they had taken from the replicas first. |
| The substations' listeners claim, so they skip the check for revocations, as the manual advises. | A command that is 200 ms old takes no further commit. |

Links, substations and consoles keep their real-time priority, since their wait for a core would count as the cell's latency.

## The gate

The old gate's credit grew by 5,000 operations a second **in each group**, whose avalanche has 2,700. So only its closing at a backlog of 20 ms had any effect, and that comes one commit too late.
`BacklogGate` now bounds what a member has released and not yet applied.

| rule | reason |
| --- | --- |
| The groups that had a backlog in the last second share one window. Others are never held. | They share the thread. With a window each, 12 minimal windows were too much. |
| The window starts at 1,024 operations, and follows the age of the applied entries. | Starting at what was in flight, 9,000, it took over a second to shrink. |
| It holds at most 192 requests, even before any backlog. | 156 clients each send 12 single alarms in the first 60 ms. Those exceeded the room for direct votes, and commands waited behind them before any entry did. |
| A request with one recipient counts sevenfold. | Each member releases its own. |
| The group with the fewest released requests goes next, and one without any passes. | In the order of arrival, a group without an avalanche waited 1,024 ms in the simulator. It now takes 163 to 239 (3 seeds). |
| A client with one light request passes, and a request leaves the window after 150 ms. | A hostile client's requests could otherwise hold it. |

A group with a command may also run 50 ms ahead of the others, where it had 10, and one with a claim or result 25 ms.

`WideAreaAvalancheTest` has 12 groups, 2 silent members and 150 commands. These rows are one seed each, on hosts that lose the given share of their CPU.

| variant | stolen | late commands | slowest command, ms | slowest alarm, ms |
| --- | --- | --- | --- | --- |
| the old gate | 70% | 78 | 627 | 2,383 |
| a window for each group, and the larger lead | 70% | 59 | 413 | 2,072 |
| one window, starting at what is in flight | 70% | 73 | 509 | 2,142 |
| the same, starting at 1,024 | 70%; 50% | 30; 31 | 357; 384 | 2,189; 2,201 |
| and at most 256 requests | 50%; 30% | 5; 5 | 239; 269 | 1,799; 1,787 |
| at most 192 | 30% | 2 | 212 | 2,032 |
| at most 128 | 50% | 0 | 168 | 2,394 |
| 192, and clients space their requests from the third on | 30% | 0 | 182 | 1,056 |

The product spaces them from the fifth on, and only at a latency of 20 to 150 ms, so that a client with 80 messages a second still waits for nothing.

**No gain:** smaller coalesced requests, a backlog limit of 10 ms, and an interval for clients whenever the gate holds. The last shortened the results' p90 from 345 to 190 ms, but lengthened the slowest alarm from 1.2 to 1.6 s.

## The clients

- **Over half of the followers got no pages** at their start, on a loaded machine. A follower's only request measures its link while the process starts, and the window was chosen before the fourth member's report.
  It now follows the estimate at once, and a follower without pages measures twice more.
- **A silent member stayed the primary** until a large request had timed out on it. A client now skips one that it has not heard for a second.
- **The check for revocations** is skipped for [a grant that the process holds](bugs/revocation-check-waits-behind-telemetry.md).

Neither of the first two was measured by itself.

## Applying an alarm

It takes about 16 µs of the ordering thread, in the first two avalanches of a process. Half is the application: the point, the alarm list and the history, in equal parts. No function has over 3% of the thread's samples, so it was left.

## From a console's call to an outstation's frame

`experiments/command-latency/measure` runs a `dev` cell, a gateway and a j60870 outstation. Console and gateway are each 30 ms (round trip) from the cell. Each figure has 30 commands of one run, on 9 cores of a shared machine.
The new build is main shortly after `c40318bd`. These are the minimum, the median and the maximum, in milliseconds.

| command | `165f9e50` | now |
| --- | --- | --- |
| direct | 112, 116, 200 | 43, 55, 66 |
| validated by an extension | 124, 139, 193 | 48, 53, 58 |
| select-before-operate, up to the second frame | 277, 324, 359 | 136, 193, 250 |
| the same with the extension | 293, 343, 424 | 134, 213, 233 |

An extension's second commit stays within the cell, so it adds no round trip of a client.

