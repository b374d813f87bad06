# Figures of earlier commits

These left the manual before release 0.5.0. They have the manual's [method](../docs/performance.md#method).

## Other workloads

One run each.

| workload | commit | p50 | p99 | late | CPU a message | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `peak` | `86033c54` | 76 | 181 | 5,320 of 1,739,989 | 0.16 | **fails** |
| `cell-host-failures` | `86033c54` | 20 | 105 | 4,666 of 1,647,102 | 1.39 | **fails** |
| `attack`, shared | `aeccaf18` | 14 | 64 | 0 of 327,817 | 3.6 | **fails** its p99 of 10 |
| `live-shard`, shared | `58adcc4a` | 12 | 94 | 55 of 330,075 | not recorded | **fails** |

In [patched runs](cheaper-rounds.md) of `b64164c8`, a cell without attackers has 3.3 times the floor's median. Disks of 1,000 operations/s make 0.002% **late**, and a site's return 0.1%.
`storm` and `containment` **fail** in [shortened, early runs](shared-rounds.md#what-was-missed-with-rounds-of-4-ms). `cell.toml` has no full run without its faults, or with `--extension`.

## Cold reads

One shard of 12 seeded groups of 1 GiB, in 4 sites, had 1,000 messages/s for 27 s, of which 30% overwrote records. The commits alternated on 10 to 12 saturated, shared cores, so **20 to 100% were late**. These are [CPU times](cpu-at-true-size.md) a message.

| commit | reading threads | ordering threads | all |
| --- | --- | --- | --- |
| `be189045` | 0.32; 0.30; 0.27 | 1.36; 1.30; 1.32 | 4.2; 4.1; 4.3 |
| `db13e7a2` | 0.53; 0.48; 0.48 | 1.45; 1.46; 1.43 | 4.9; 4.5; 4.3 |

## Rebuilds of large states

One run each, on a shared machine. The aim for 4 GiB is 5 s.

| workload | loading | rebuilds |
| --- | --- | --- |
| `live-4gb`, cut to 130 s, without the check of its history | 340 to 381 s | 4.6 to 6.5 s |
| `live-shard`, `58adcc4a` | 310 s | 7.7 to 9.8 s alone; 3 of 11 were **overdue**, at up to 18.8 s, while two hosts read the one disk |

While a state is being loaded at full speed, most rebuilds exceed their deadline.

## Beside BFT-SMaRt

One group at 83 messages/s ran at the same time as BFT-SMaRt 2.0 with its disk log, on 9 cores of a busy shared machine. Only Gridcast had real-time threads. It **misses** half of the peer's p99 in two runs.

| | p50 | p99 | CPU a message |
| --- | --- | --- | --- |
| `7595decd` | 4.7; 4.9; 7.2 | 22; 60; 28 | 14; 14; 15 |
| BFT-SMaRt | 7.2; 7.8; 9.4 | 29; 144; 44 | 31; 31; 32 |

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

## Separate machines, in one site and with small states

Hosts are virtual machines with 8 cores and 32 GiB, on shared hardware with differing processors, and run JDK 25. The hypervisor withheld a mean of up to 3.9 cores from a host of the fleet,
and up to 2.1 from a generator. The network is a user-space tunnel, which takes about one core of each host, and which the control channel shares.
Under the fleet's load, **bare datagrams between the machines also took over 200 ms** for some round trips.

Every run follows [the benchmark's steps for several machines](../docs/tasks/benchmark.md), with `--round-trip-ms 3`. Each figure is from one run.
Latencies are in milliseconds, and CPU is in milliseconds a message over all replicas and wormholes.

### The full fleet

35 hosts carry 300 groups in 25 shards, and 17 machines of 4 cores run the 4,150 clients. Every shard has 2 hostile replicas and its planned rebuilds, and at 240 s
one slot of every group is rebuilt at once. A run has 9,216,852 messages in 360 s.

| | `muravia.toml` | `fleet/muravia-live.toml` |
| --- | --- | --- |
| commit | `a9588cd6`, with [a sampled trace](time-breakdown.md#method) | `69c557df` |
| state of a group, **in place of 4 GB** | 8 MiB, not accessed | 112 MiB, under scattered traffic |
| late | **96,069, or 1.0%** | **99,977, or 1.1%** |
| of which commands | 3,987 | 3,717 |
| p50; p99; max | 30; 203; 1,581 | 33; 208; 5,337 |
| hosts whose records are missing from the rows below | 0 | 4 |
| CPU | 2.0 | 2.9 |
| overdue rebuilds, of 1,620 | 0 | 0 |
| the longest rebuild | 35 s | 48 s |
| correct replicas that restarted | 0 | 0 |
| control channel of all hosts, MB/s | 19.9 | 19.0 |
| the same in the 18 s after every group's rebuild was ordered | 19.3 | 18.6 |
| the most of its control budget that a host used: in the run; in those 18 s | 9.2%; 4.3% | 7.1%; 4.3% |

The clients' records are complete. The attacks on the hosts without records are not confirmed, and those hosts' digests were not compared.
The journal shows [where the time goes](time-breakdown.md), and a cell at up to 8 times its rate.

### One cell

The first two runs are of `58adcc4a`, the others of `fb03a821`. The last three have the traffic of `cell.toml` for 70 s, without attackers.

| workload | sent | late | p50 | p99 | max | CPU |
| --- | --- | --- | --- | --- | --- | --- |
| `cell.toml` | 1,039,790 | **58** | 26 | 90 | 249 | 2.1 |
| `fleet/cell-100.toml`, with 100 groups | 1,734,557 | **3,118** | 33 | 119 | 1,063 | 1.5 |
| `cell-host-failures.toml` | 1,647,102 | **350** | 26 | 92 | 367 | 1.3 |
| no fault | 349,353 | 0 | 21 | 54 | 173 | 1.8 |
| the coordinator's host loses power, and starts 10 s later; a correct successor restarted | 349,353 | 0 | 24 | 71 | 156 | 1.8 |
| four sites, 10 to 20 ms apart; one with 2 hosts, but not the coordinator, is cut off | 349,353 | 0 | 55 | 91 | 161 | 1.5 |

The journal has [the details](fleet-of-shards.md), and [the figures that precede shards](fleet-figures-before-0.4.0.md).
