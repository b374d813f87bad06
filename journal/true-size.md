# One shard at 4 GiB a group

**Question.** What does `true-size-shard.toml` show, before and after the changes of [cold reads](cold-reads.md) and the [restart](fast-restart.md)? It has 12 [seeded](seeded-state.md) groups of 4 GiB on each of 7 hosts,
1,000 messages/s, 2 silent members, rebuilds and a host's restart.

Each column is one run on one machine of 32 cores that ran nothing else. In both, the 7 hosts shared one device, which the benchmark no longer does. That made syncs slow, so **the latencies are mostly the instrument's**.

| | predicted for `165f9e50` | `165f9e50`, reads of 2 ms | `c1fe1c14`, reads of 5 ms |
| --- | --- | --- | --- |
| seeding, s | 19 for the template | 41 | 49 |
| from the hosts' start to the first message, s | 35 for one shard on a disk of 1.7 GB/s | 126 | 14 |
| a killed host votes again after its start, s | as above | unknown | 8 |
| a reactive and a planned rebuild, s | 35 | unknown | 81 and 91 |
| messages answered and checked | | **the run did not finish** | 239,740, none wrong |
| late | at least 89% | unknown | 5.8%; 3.8% of the floor's probes |
| p50 / p99, ms | | unknown | 76 / 288; the floor's 86 / 265 |
| a sync under load, ms | | unknown | 25 |
| mean time of the slow messages in applying, with their reads, ms | | unknown | 3.8 of about 320 |
| a replica's proportional set size, GiB | 1.9 | unknown | 1.7 |
| CPU, ms a message | | unknown | 6.2, with the hashing |

**`165f9e50` has no table, since neither of two runs finished.** The first was still draining 158 s after its traffic, when its time ran out. The second had 8 busy cores. It started in 189 s, and all 7 slots and each rebuild became `overdue`.
Its image then grew to 74 GB and filled the machine's disk. The inference is that the sealing timed out, as predicted for slow syncs, and successors copied their shards. The benchmark now stops before the disk is full.

The start took 3.6 times the prediction. That assumed a disk's full rate, but with reads of 2 ms, 4 tasks hashed about 410 MB/s for each replica.

With a device for each host, one small run on a busy machine had syncs of 1.7 ms, and a p50 of 16 ms with reads of 5 ms. It had 4 groups of 64 MiB, 2 hostile members, an old disk, and a kill of one and then of all hosts. No answer was wrong.

## With hashing by the host

One run of `3b4c080d` on such a machine, with a device for each host and reads of 5.3 ms. It has [hashed files](hashed-files.md) and the later changes of [cold reads](cold-reads.md).

| | `c1fe1c14` | `3b4c080d` |
| --- | --- | --- |
| rebuilds, s | 81 and 91 | 5.0 to 6.9, of 6 |
| a restarted replica, from its first view to its vote, s | | 2.7 and 4.4 |
| late, of 239,740 messages, none wrong | 5.8% | 83, of which 3 commands; 1 of the floor's 4,781 probes |
| p50 / p99, ms | 76 / 288; the floor's 86 / 265 | 10.9 / 75; the floor's 6.3 / 58 |
| a replica's proportional set size, GiB | 1.7 | 1.6 |

The latencies mostly show the change of the instrument. **The workload still fails**, since it allows no late message and a p99 of 40 ms. A second run, with reads of 2 ms, killed all 7 hosts for 3 s.
The fourth member voted 6.2 s after the replicas' launch, and no answer was wrong.

On 7 separate hosts of 8 busy cores, with 100 groups each and attackers, one run of `7d7f6227` had 46 rebuilds of 6.5 to 36 s. The ordered ones took 6.5 to 13 s, and the planned ones 7 to 33 s.

## CPU time that grows with the files

That cell has 28,000 files on each host. The costs are from its profiles. Only the last gain was measured, in two runs on a busy machine.

| cost | change |
| --- | --- |
| `seal.pl` tested every lease each second: 0.23 cores | 256 a second, and all after a writer's signal |
| The watcher made 3 system calls for each file every 2 s: 0.12 cores | One, and files that are only read take 3 turns |
| Each background read passed through the transfer thread: 0.12 cores | It goes to an idle thread without a lock |
| Opening a file searched all open ones: 11 and 13 s of CPU for 4,000 files | A map by path: 8 and 10 s |

## Memory

One store of 12 groups of 4 GiB that all merged at once, for 75 s at 1,000 messages/s. One run each, on a busy machine, with 1.5 GiB of live heap.

| G1's free ratios | committed heap, MiB | resident, MiB | pauses, s | marking cycles |
| --- | --- | --- | --- | --- |
| 40 to 70%, the default | 4,224 | 3,315 and growing | 6.9 | 9 |
| **20 to 40%** | 2,638 | 2,546 | 4.2 | 22 |

By proportion, the replicas of 100 groups take 21 GiB if all merge at once, and 13 GiB without merges. A successor and the host's own processes add about 3 GiB. A lower `-Xmx` would only turn long keys into an exit.

## A refill, a backup, a move and a restore

All 7 hosts share one machine and its disk, with 250 messages/s except during the restore. Each column is one run. [`time-operations`](../experiments/true-size/time-operations) made those with a move, whose new positions the benchmark's checker reports as violations.

| one group, s | 512 MiB, busy machine | 4 GiB, busy machine, on FUSE devices |
| --- | --- | --- |
| an empty host, from its first view to its vote | 4.5 | 27.9 |
| a backup | 8.0 | 11.8 |
| a move | 15.5 | |
| a restore | 19.1 | |
| late messages | 96 of 12,523, at the end of the move | 0 of 21,284 |
| the disk's direct writes, MB/s | 480 | 455 |

A backup runs at the 96 MiB/s that each of its 4 sources allows. A move and a restore write 7 copies to the one disk.

A host with an empty disk fetches all its shards at once, so 400 GB at 1 GB/s made each one `overdue` after 120 s. After a host's failure, an active joiner now also gets 8 times its own transfer time, up to 8 deadlines.
A host that is down for longer than the deadline is still `overdue`, since it then really counts as a fault.

## The estimates of `plan`

| 12 groups | `plan` | measured |
| --- | --- | --- |
| a rebuild with reads of 5.3 ms, s | 6.7 | 5.0 to 6.9 |
| with reads of 2 ms, s | 4.9 | 5.9 |
| a restart of all hosts with reads of 2 ms, s | 4.9 | 6.2 |
| the first rebuild after a refill, with reads of 5.4 ms, s | 55 | 81 and 91 |
| a replica's memory, MiB | 2,650 | 2,546 while all groups merge; 1,602 without a merge |

The replayed time was fitted to these runs. `plan` assumes idle cores, so it predicts less than half of the busy cell's rebuild times, and it omits the CPU time of reads. Disk space follows the factor 1.28 that one store reached just before the end of a merge of all runs.

## What stands in the way

- **A planned rebuild in 10 s on a busy host.** Its successor needs up to 8 s of CPU to load its indexes, and gets a quarter of a share at first, so that the members stay on time.
- **No late message.** 81 of the 83 fell in the second in which a formerly silent member, which had exited, voted again. They waited 200 ms before a voter read them, and 13 ms for applying. The cause was not found.
  The run's longest sync of a cell log took 256 ms, and the floor's own p99 exceeds the limit.
- **A refill at 80% of the disk.** It reached 157 MB/s, or 35%, through a FUSE server that syncs each write, beside other work. No run on a host's own disk separates the product from that device.
- **Merges.** No merge of 4 GiB has run in a cell.
