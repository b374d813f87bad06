# Placing groups in shards, and what operators see of them

## The problem

A replica process now holds about 12 groups. Every operator interface had assumed one process, one log and one set of limits for each group,
and derived a group's location by arithmetic on the inventory.

## Where the placement lives

| option | result |
| --- | --- |
| derive it from the inventory at each start | The default rule depends on `state_mib`, the link and the deadline. Raising `state_mib` would move groups away from their data. |
| write `shards = N` into the stored inventory | It fixes the count, but cannot describe a group that is added or moved later, and clients need a signed map anyway. |
| a signed file for each cell, loaded with the inventory | Chosen. The rule runs only for a cell that has no such file. |

A placement's version rises only when its addresses change, and then to the time in milliseconds. A counter would repeat a version after
the administrator's directory was restored, and clients ignore a version that they know.

A directory that is restored from before the upgrade has no placement, so `init` would sign a new one, perhaps with other shards. Neither the wormhole's
settings nor the placement's signature would show that. So a host records its shards beside its data, and refuses other ones.

## The deadline

With the old deadline of 60 s, two thirds of it carry 7 groups of 5,120 MiB at 10 Gbit/s, so 60 groups need 9 shards. 120 s carry 12.
The interval falls from 180 to 170 s, which makes the exposure bound 1,320 s instead of 1,330 s. An inventory that gives only its interval keeps the old
formula for the deadline. With 120 s for all, the bound of every stored inventory would have grown to 1,390 s.

## Figures and alarms of one group

| option | result |
| --- | --- |
| more counters in the wormhole | It would grow, and would have to know groups. |
| `status` reads the replica's directory | A hostile replica can block that open for 45 s with a file lease. |
| the launcher reads the file as it reads rosters, and publishes a copy | Chosen. |

The file outlives a restart by about a second, in which the dashboard would add the old late count to the new one. So a group's count is capped by the
shard's sum, which the wormhole keeps for each incarnation.

The first version took application alarms from the wormhole alone. That keeps one report for a shard, so a group that failed often hid the others.
The file now has each group's last failure.

## Limits and CPU shares

A replica gets the limits of one group, times the groups of the host's largest shard. One command line starts all replicas of a host, and the shards differ by at most one group.

Two rules of [background-cpu](background-cpu.md) are deleted, by arithmetic and without a comparing run:

- **Shares by load.** One of 60 shares of 8 cores was 0.13 cores, less than a busy group needed. One of 5 is 1.6 cores, more than an ordering thread can use.
- **The background group for joiners.** It kept many starting JVMs from 60 members. A host now starts a twelfth as many, and a successor must warm up in those first seconds.

The extra shares for transfers stay: fetching 48 GB takes about 170 s of CPU time.

A mistake on the way: `listEndpointPorts` changed its parameter from a group's index to a port offset, both integers. Two sandbox tests then probed the
wrong port, and failed. The method has its old meaning again.

## Sizing a host

The load was `cell.toml` without faults, burst, preloaded state or rebuilds: 60 groups in 5 shards, 30 s after 30 s of warm-up, at `fd175569`. Each rate ran once,
with all 7 hosts on 32 cores that other work overloaded. The ranges are three samples of 10 s from procfs, for one host.

| messages/s | replicas, cores | wormhole, cores | a replica's memory | replicas' writes | late |
| --- | --- | --- | --- | --- | --- |
| 300 | 0.43 to 0.52 | 0.20 to 0.23 | 400 MiB | 1.8 to 2.1 MB/s | 0 |
| 5,000 | 0.97 to 1.10 | 0.28 to 0.30 | 405 MiB | 9.1 to 10.3 MB/s | 227 |

| constant of `LoadPlan` | source |
| --- | --- |
| 0.14 ms for a message, 0.13 cores for a shard | The line through those two points. The compiler was still at work in both, so the second is high. |
| 150 MiB for a replica and 4 for each group; up to 400 more, at 25 for each group and 1 for each 3 messages/s | fitted to lie above every row of the next table |
| a 24th of a group's state | The indexes of 4 GB took at most 96 MiB of heap in [the store's benchmark](lsm-store.md); the rest is the collector's room. No whole replica was measured with that state. |
| 2 GiB for the host | an allowance |
| 10,000 messages/s for a shard | An estimate from 75 µs for a request with warm caches. Requests with several messages reach more. |
| 500 syncs a second for each log | the cell log's limit on rounds, and assumed for a batch log |

The memory is the median proportional set size of a member, in one shortened run each, with states of 8 MiB or less. The first plan gave every replica 400 MiB and 32 for each group, whatever the rate.

| workload | groups and messages/s of a shard | measured, MiB | planned | first plan |
| --- | --- | --- | --- | --- |
| `containment.toml` | 1, 83 | 129 | 206 | 432 |
| the first row above | 12, 60 | 400 | 510 | 784 |
| `storm.toml` | 4, 1,450 | 333 | 566 | 528 |
| `cell.toml`, in full | 12, 1,040 | 489 | 598 | 784 |
| `shard-overload.toml` | 12, 5,000 | 497 | 598 | 784 |
| `peak.toml` | 1, 58,000 | 450 | 554 | 432 |

The last two runs of `peak.toml` had 1,005 and 1,029 MiB. The guess is that G1 grew the heap in the cold start. That rate is beyond what the plan accepts for a shard.

Later runs check the line for the CPU. A host used 1.7 cores for 5,200 messages/s under attack and rebuilds, and 1.9 to 2.2 for 10,000 beside failing hosts. The plan expects 1.4 and 2.1, and asks for 3 and 5.

The plan now refuses 500 groups on 8 cores, and asks for 13. It gives the measured cell's replicas 24 MB/s of writes, since it assumes the compaction of a large state.

procfs showed 23 to 30 MB/s of writes for each wormhole at both rates, which looked like an omitted 2 TB a day. That guess was wrong, or at least the counter cannot show it. On a loop device,
a synced overwrite of 4 KiB added 64 KiB to `write_bytes` and 4 KiB to the device's counter: this kernel charges a whole large folio. The plan counts a block for each sync.

## Rules in detail

`--inventory FILE` takes the values from an inventory. The shards are those that `init` would give a new first cell; for an existing one, give
`--shards`. A rebuild is assumed to take 1.5 s plus the largest shard's state at 80% of the link rate, or of `--disk-mb` if that is lower.

Cores and memory follow measured cells with the grid application, for an even load of
`--update-rate` in each group. [Your own application](figures-before-0.5.0.md#your-own-application) needs more of both, and a large state needs further memory as file cache.

Compare the disk writes with the disk's rated endurance. The first line counts the batch logs, the cell log, checkpoints and compaction, from `--update-rate`
and `--update-bytes`. It assumes that updates are scattered over a large state, which overstates the writes of a small one. Rebuilds add little while successors
[reuse files](../docs/concepts/storage.md#reuse-of-a-predecessors-files). The second line is the total if none can, as with a `replica_wrapper`.

The exit code is 1 unless all of these hold:

1. A rebuild meets the deadline. A host [admits](measured-admission.md#admission) only as many at once as still meet it.
2. Planned rebuilds use at most half of a host's transfer rate, on average.
3. They use at most half of `transfers_per_host`, on average. The other halves are kept for suspects.
4. The updates use at most half of `--cores` (8), and the replicas and their successors fit `--memory-gib` (32).
5. No shard gets more than 10,000 updates/s, an estimate for its one ordering thread.

`init`, `start` and `dev` check only the first three, since an inventory has no message rate.
