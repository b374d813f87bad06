# Figures of commits before release 0.4.0

On one machine of 32 cores, a whole cell under attack met its deadline in 2 of 4 runs. **Gridcast also misses it when hosts fail and at peak load,
and misses its goals for the 99th percentile and for CPU.** On 8 cores [the audit](independent-audit.md) misses the deadline too.
No client got a wrong answer, or saw a message lost, repeated or reordered.
[Performance on separate machines](../docs/fleet-performance.md) has a cell and the full fleet, and [Attacks](attacks.md) has each attack alone.
The journal has the [roofline](shared-rounds.md#roofline) and the [figures of release 0.1.0](figures-of-0.1.0.md).

## Machine and method

One virtual machine with 32 AMD EPYC cores, 128 GiB and one ext4 disk runs all 7 hosts, the clients and
the attackers, on JDK 25:

    ./gridcast bench workloads/NAME.toml --out results

Machine A shares its cores and disk with other guests, and its disk's speed varies by a factor of 3 within an
hour. Machine B is of the same type, with priority on its host's cores. Times are in milliseconds.

## Shards

`cell.toml` has 60 groups and 1,039,790 messages. These runs are on machine B, in this order. The release ran only once.

| version | p50 | p99 | max | late | CPU a message |
| --- | --- | --- | --- | --- | --- |
| `86033c54` | 15 | 47 | 171 | 0 | 2.08 |
| `98d4dd63` | 16 | 55 | 193 | 0 | 2.12 |
| 0.3.0 | 82 | 271 | 1,039 | 42,210 | 4.52 |
| `98d4dd63` | 15; 15 | 53; 68 | 522; 329 | **1,803; 1,038** | 2.08; 2.06 |

One full run each of commit `86033c54`, on machine B. Other guests took about 0.1 cores or less.
[The journal](shared-rounds.md#figures-before-those-changes) compares an earlier commit with release 0.3.0.

| workload | p50 | p99 | max | late | CPU a message | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `cell-host-failures` | 20 | 105 | 609 | 4,666 of 1,647,102, with 200 commands | 1.39 | **fails**, most of all when a restarted wormhole's replicas return |
| `one-group` | 3.9 | 6.5 | 15 | 0 of 5,008 | 12.7 | passes, but **misses** the goal of 3 |
| `peak` | 76 | 181 | 276 | 5,320 of 1,739,989, and no command | 0.16 | **fails** |

Apart from the scattered writes, the later sections were measured with one group in each process.

## Workloads

One run each, on machine A, at commit `58876d3`:

| workload | p50 | p99 | max | late | CPU a message | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `blackout` | 6.7 | 9,609 | 10,600 | 8,480 of 49,751 | 11.2 | passes; 283 did not complete |
| `containment` without `evade_rebuild` | 43 | 89 | 182 | 0 of 149,614 | 28 | **fails** its p99 of 50; beside expensive clients 4 rebuilds are overdue, and 2 correct members reach their exposure bound |

The 4 GB rebuilds ran beside other work, on the store of release 0.2.0. All miss the aim of 5 s.

| workload | longest rebuild | verdict |
| --- | --- | --- |
| `rebuild-4gb` | 8.3 s | passes |
| the same with `--overwrite-state` | 8.7 s | **fails** with a p99 of 25 |
| `rebuild-planned-4gb` | 11.7 s, when two overlap | **fails** |

## Scattered writes

**`live-4gb` and `live-shard` have no complete run on the present store.** Each ran once for 130 s on a shared machine, without the check of its history.

| workload | loading | latency | rebuilds |
| --- | --- | --- | --- |
| `live-4gb` | 340 to 381 s | no reply took over 87 ms | 4.6 to 6.5 s |
| `live-shard` | 363 s | not recorded | planned: 11 to 12 s; after an exclusion: 9 to 31 s, and 3 of 5 were overdue |

While the state is being loaded at full speed, most rebuilds exceed these workloads' deadlines of 10 and 15 s.

These are single runs of a key-value application in a `gridcast dev` cell. Messages write (80%) or read uniformly chosen rows of 100 to 300 bytes.

| case | machine | result |
| --- | --- | --- |
| 83 messages/s on 1 million rows | A, overloaded | a replica writes 5.3 KB for each message |
| a rebuild of 5 million rows (1.1 GB) at 2,500 messages/s | A, overloaded | 4.7 s |
| the same at 83 messages/s on 2,800 adjacent rows | B | 2.1 to 2.3 s |
| 5 s of 8,300 messages/s on those 5 million rows, after all members were rebuilt | B | commands take at most 122 ms; **85% of the other messages are late**, and take up to 2.3 s |

## One group

Commit `b497427` alternated with the previous release, `bbc4acf`, on machine B, with `--duration` 15 and 10. Other guests took cores from
the first pair of runs. The release's benchmark follows no group stream, which at peak is 58,000 more events a second from each member.

| workload | commit | p50 | p99 | late | CPU a message |
| --- | --- | --- | --- | --- | --- |
| `one-group` | `b497427` | 4.0; 2.7; 2.9 | 9.6; 4.2; 4.7 | 0 | 9.4 to 13.1 |
| | `bbc4acf` | 7.7; 3.7; 3.0 | 38; 5.9; 5.0 | 0 | 9.2 to 14.1 |
| `peak` | `b497427` | 234; 71; 81 | 2,787; 204; 173 | 348,438; 6,455; 2,056 of 579,951 | 0.15 |
| | `bbc4acf` | 8,716; 44; 54 | 10,314; 92; 103 | 576,837; 0; 0 | 0.12 |

**The goals of a p99 of 3 ms, and of no late message at 58,000 a second, are missed.** The journal has the causes
for [idle latency](idle-latency.md) and for [peak load](peak-load.md).

Commits of this version alternated with release 0.2.0, `abfde75`, on machine B.
Other guests took cores from every `attack` run (4 to 7), the first pair of `containment`, and each commit's `peak` run with the most late messages.

| workload | commit | p99 | late | CPU a message |
| --- | --- | --- | --- | --- |
| `one-group` | `584d0f8c` | 6.4; 6.9; 7.4 | 0 | 12.0; 12.1; 12.3 |
| | `abfde75` | 6.0; 4.6; 4.9 | 0 | 10.4; 9.7; 9.6 |
| `peak` | `584d0f8c` | 311; 812; 568 | 38,861; 81,498; 89,997 | 0.15 to 0.16 |
| | `abfde75` | 1,688; 405; 186 | 275,640; 32,497; 3,528 | 0.14 to 0.15 |
| `attack` | `584d0f8c` | 462; 283; 197 | 49,427; 22,142; 2,970 | 6.1; 6.2; 6.1 |
| | `abfde75` | 334; 282; 239 | 18,180; 13,400; 9,961 | 6.2; 5.9; 6.0 |
| `containment` | `1ff8d711` | 199; 124; 128 | 1,473; 48; 64 | 26.1; 27.7; 27.7 |
| | `abfde75` | 267; 88; 101 | 3,418; 4; 4 | 24.0; 27.3; 27.9 |

In `containment`, 2, 1 and 0 rebuilds of correct members were overdue, against 8, 0 and 1.

With all 7 hosts on 8 cores, a burst of 3 s from 10 to 250 messages/s has a p99 of 13 to 14 ms. There, in alternating runs at 83 messages/s,
Gridcast's p99 was 8.7 and 9.9 ms. That of BFT-SMaRt 2.0, with no disk log, the serial collector and a 256 MB heap, was 15 and 21.
400 clients overload both on that machine: BFT-SMaRt completed 750 to 1,800 messages/s, and Gridcast the offered 20,000, with 92% late.

## Your own application

A jar [runs in a worker](../docs/tasks/applications.md#how-a-call-runs), and each call needs two commits. This command runs a key-value jar on a
`dev` cell, with 13 clients, skewed keys and half updates, and checks every answer:

    experiments/verified-execution/measure . 10 83 5000

Commit `2b26eab3` alternated with release 0.3.0, which ran the jar inside the replica, on machine B. The cores are those of all 7 hosts.

| calls/s | version | p50 | p99 | cores |
| --- | --- | --- | --- | --- |
| 83 | `2b26eab3` | 8.3; 8.1; 7.1 | 14.9; 15.2; 12.7 | 1.59; 1.60; 1.43 |
| | 0.3.0 | 4.1; 3.9; 4.1 | 6.7; 6.2; 6.8 | 0.91; 0.87; 0.89 |
| 5,000 | `2b26eab3` | 24; 26; 23 | 45; 50; 40 | 4.6; 4.7; 4.6 |
| | 0.3.0 | 13; 12; 12 | 27; 22; 23 | 4.8; 5.1; 5.2 |

The aim is at most twice the latency and CPU. **The 99th percentile at 83 calls/s misses it,** with a factor of 2.2.
A replica has a worker and a spare. Each takes 40 to 47 MiB with this jar, and 85 MiB with Jackson, Guava, Gson and Kotlin's library.
