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
