# The product in a real grid's conditions

**At its true size, one cell of `165f9e50` is late with 80% of its messages. Its hosts have no idle core, and a slow message waits before any voter reads it.** No build so far meets the targets.
"Before" is `165f9e50` with only the benchmark's commits applied. The later builds are not alternated with it, and each figure is one run unless two are given.

## One cell on separate machines

**The question that needs separate machines:** what does one cell of `muravia-grid.toml` miss, and where does its time go, when each host has its own cores, its own disk and 100 groups of 4 GiB?
One machine has neither the cores nor the memory for 7 such hosts. The smallest answer takes 7 hosts of 8 cores and 4 generators of 4.

`muravia-grid-cell.toml --time-breakdown` ran three times on the same shared virtual machines, whose network is a tunnel that uses their cores. Sites and loss were set from outside. The state was [seeded](seeded-state.md) at its true size,
in 17 to 42 s a host. Each wormhole shared its replicas' host. Every run had 3,110,895 messages in 360 s. Times are p50 / p99 in ms.

| | before | `8c32fa7a`: new commit path, I/O threads, cold reads, standing claims | `302baed0`: and flow control |
| --- | --- | --- | --- |
| shards of the default placement | 15 | 8 | 8 |
| late messages | 80% | 70% | 43% |
| late commands | 153,229 | 44,335 | 69,569 |
| expired messages | 157,947 | 4,318 | **637,760** |
| a message | 441 / 11,756 | 355 / 4,231 | 168 / 35,684 |
| the slowest message | 25 s | 14 s | **208 s** |
| until a substation may act | 385 / 16,990 | 133 / 6,578 | 165 / 72,876 |
| the floor's 6 hops; late of 7,322 | 84 / 163; 10 | 89 / 216; 104 | 81 / 195; 66 |
| median round trips between sites, and to clients; loss | 16, 35; 0.50% | 15, 38; 0.42% | 15, 33; 0.54% |
| CPU, ms a completed message | 4.0 | 3.8 | 4.5 |
| most stolen from a host; a generator | 18%; 25% | 17%; 46% | 37%; 18% |
| until all clients are connected to a new cell | 355 s | 78 s | 73 s |
| a planned rebuild, median; overdue rebuilds | 65 s; 17 | 93 s; 3 | 85 s; 4 |
| ordered rebuilds that began within 3 minutes | 5 of 15 | 4 of 8 | 4 of 8 |
| other broken promises | none | **1 wrong answer** | **6 correct members excluded, 3 crashed, members behind at the end** |

- **The wrong answer** was `ALREADY_CLAIMED` for the only claim of a substation's first command, in the overloaded warm-up, with a standing claim and no fault. That command was not executed. The cause was not found, and the history was not kept.
- **With flow control** the median improved, but attackers in two shards found nothing to act on for 54 to 297 s, which suggests that those shards stalled. The exclusions were for flooding, two of them before any fault, and members fetched 1.9 million batches against 0.7.
  The crashes were `too far behind the shard`. The checker also reported `lost_message` for 62 groups, since a member had not caught up at the end. In the two shards whose evidence the report kept, one member was about 4,000 entries behind, and the others had every entry. A host lost 37% of its cores in that run, so the machines may share the blame.
- The report warned of the generators in the later runs: two submitted 1% of their messages at least 18 ms late in the second, and one thread was saturated for a second in the third.

### Where the time went before

Means in ms, over a uniform sample of 87,102 completed messages without commands. The limit is the floor probe's median under that load; the delays alone take 50 ms.

| until | limit | p45 to p55 | up to p90 | p90 to p99 | slowest 1% |
| --- | --- | --- | --- | --- | --- |
| the generator submits it | 0.0 | 0.4 | 0.4 | 0.3 | 0.3 |
| the deciding voter has read it | 17.3 | 367.0 | 475.1 | 6362.1 | 9888.1 |
| that voter has queued its write and vote | 0.0 | 6.2 | 8.0 | 21.3 | 36.1 |
| the deciding replier has the commit | 49.8 | 33.9 | 35.4 | 50.4 | 52.1 |
| it has fetched and applied the message | 0.0 | 13.9 | 36.4 | 227.6 | 331.1 |
| the sender has 3 replies | 17.3 | 18.8 | 55.3 | 305.9 | 474.1 |
| each receiver has 3 copies | 0.0 | 0.3 | 0.9 | 19.8 | 8.5 |
| a message | 84.4 | 440.6 | 611.5 | 6987.4 | 10790.2 |
| of that, an ordering thread waited for a core | 0.0 | 98.4 | 165.5 | 741.1 | 2124.1 |

| phase | half done | 90% | 99% | the last | long tail |
| --- | --- | --- | --- | --- | --- |
| a message, ms | 441.1 | 6291.5 | 11755.5 | 25264.1 | 18972.7 |
| a command until its substation may act, ms | 384.8 | 10002.4 | 16990.2 | 25264.1 | 15261.7 |
| a message in an avalanche, ms | 451.6 | 4098.0 | 10690.6 | 16154.6 | 12056.6 |
| a rebuild, planned, s | 64.8 | 101.1 | 114.4 | 114.4 | 13.3 |
| a rebuild, reactive, s | 41.1 | 61.7 | 62.2 | 62.2 | 0.5 |
| a rebuild, ordered, s | 42.5 | 50.0 | 50.0 | 50.0 | 0.0 |
| a generator waits for the hosts and connects, s | 352.3 | 355.1 | 355.1 | 355.1 | 0.0 |
| a generator loads the state, s | 0.0 | 0.1 | 0.1 | 0.1 | 0.0 |
| a generator waits for the last answers and rebuilds, s | 58.0 | 58.0 | 58.0 | 58.0 | 0.0 |
| a generator reads the state back, s | 3.0 | 3.6 | 3.6 | 3.6 | 0.0 |
| a generator checks the history, s | 14.0 | 14.9 | 14.9 | 14.9 | 0.0 |

| % of the 360 s | computing | kernel, with sending | waiting for disk | stolen | idle | disk busy |
| --- | --- | --- | --- | --- | --- | --- |
| hosts | 37 to 51 | 32 to 35 | 7 to 13 | 3 to 18 | 2 to 7 | 97 to 100 |
| generators | 16 to 21 | 26 to 31 | 0 | 1 to 25 | 33 to 55 | 0 |

| a host's threads: cores running / waiting for a core | before | `8c32fa7a` | `302baed0` |
| --- | --- | --- | --- |
| `ordering` | 2.0 / 5.7 | 1.1 / 3.5 | 1.2 / 3.2 |
| `link-io` | | 0.4 / 2.6 | 0.4 / 3.0 |
| `state-worker` | 1.2 / 5.0 | 1.4 / 3.8 | 1.2 / 3.3 |
| `state-reader` | | 0.5 / 6.0 | 0.3 / 4.8 |

**Why the last were last.** Almost half of the slowest 1% were sent in seconds 123 to 125, in the burst, and two hosts cast the deciding vote for 71% of them. The drain took its whole minute in all three runs, with ordered rebuilds still queued.

**What stands in the way.** The machines were busy, so each needs less to do. A successor reads and hashes its whole shard, about 30 GB before and 54 GB with 8 shards, so rebuilds run all the time; that is presumably most of `state-worker`'s time, and of the disk's.
With normal work waiting 3 times as long as it runs, no ordering thread can be on time. Remove that load, or run with more cores, before tuning the message path at this size.

## One shard on one machine

`grid-shard.toml --time-breakdown`, twice, on a machine that ran nothing else. The two builds ran at the same time, 10 s apart, on 16 cores each and one disk, which was busy for 96 to 99% of the time. So they disturbed each other.
In the first run the hypervisor also withheld 6 to 10% of the cores. The probe measured round trips of 10.5 to 10.9 and 30.6 to 31.4 ms, and a loss of 0.43 to 0.54%. No answer was wrong.

| | before, run 1; run 2 | `302baed0`, run 1; run 2 |
| --- | --- | --- |
| late, of 142,400 | 94,349; 62,280 | 65,973; 44,652 |
| late commands | 4,954; 4,296 | 1,748; 729 |
| a message's p50, ms | 421; 138 | 139; 68 |
| until a substation may act, p50, ms | 302; 218 | 104; 64 |
| the floor's p50, ms; late of 2,375 | 63, 75; 56, 0 | 59, 320; 56, 0 |
| a message in the avalanche, p50 and the slowest, s | 12.3, 13.8; 6.3, 11.2 | 9.9, 15.5; 7.7, 18.4 |
| late before the avalanche | 28,226; 1,123 | 17,450; 15 |
| late in seconds 75 to 90, with the lost site | 1,235; 1,724 | 1; 2 |
| late from second 100, with the partitioned clients | 652; 259 | 482; 985 |
| overdue rebuilds | 3; 0 | 1; 1 |
| CPU, ms a completed message | 4.6; 3.7 | 5.9; 6.0 |

| run 2, mean ms until | limit | before: typical | slowest 1% | `302baed0`: typical | slowest 1% |
| --- | --- | --- | --- | --- | --- |
| the generator submits it | 0 | 0.1 | 0.3 | 0.1 | 0.2 |
| the deciding voter has read it | 15 | 47.9 | 8,689 | 24.4 | 5,556 |
| that voter has queued its write and vote | 0 | 2.2 | 27 | 2.7 | 20 |
| the deciding replier has the commit | 25 | 40.6 | 34 | 19.7 | 78 |
| it has fetched and applied the message | 0 | 6.6 | 788 | 7.2 | 1,918 |
| the sender has 3 replies | 15 | 10.3 | 324 | 9.7 | 2 |
| each receiver has 3 copies | 0 | 0.2 | 228 | 0.1 | 884 |
| a message | 56 | 107.9 | 10,090 | 63.9 | 8,458 |

The slowest were mostly sent in the avalanche, or within 6 s of it. The 16 cores spent 26% computing, 27% in the kernel, 17% waiting for the disk and 28% idle before; and 34, 42, 11 and 13% at `302baed0`.

## What differs from the predictions

The predictions came from probes of `165f9e50` with 1 MiB a group, whose commands skipped the time read.

| predicted | measured, before |
| --- | --- |
| In 4 sites with loss: a p50 of 68 ms, 1.25 times the floor, and 0.1% late | 441 ms, 5.2 times and 80% for the true-size cell. It had 1.7 times the rate, and hosts without idle cores. |
| 2.3 ms of CPU a message | 4.0, with cold reads and the rebuilds' hashing |
| A command may be acted on after 136 to 145 ms | 218 and 302 ms in one shard, faults included. The time read is a third commit. |
| An avalanche: 1.9 s for commands, 3 s for alarms | Over 10 s for both, and all traffic was late for 12 s. This one had distant clients, loss, and 2 silent members. |
| A lost site: 0.6% late | 8 to 11% in its 15 s, in the one shard |
| A host verifies 300 GB in 176 s, calculated | 430 GB: the first replica was a member after 190 s, half after 217 s and the last of 99 after 267 s, seeding included |

## What failed

The first attempt on separate machines never began its traffic. The generators waited until no group had a successor, and at this size some shard always has one. They now wait only for 7 members.
