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

## The estimates of `plan`

| with reads of 5.4 ms | `plan` | measured |
| --- | --- | --- |
| a host's restart, s | 9 | 8 |
| a rebuild that reuses its files, s | 55 | 81 and 91 |

The second misses the aim of 20%. It omits the sealing and the replay of what committed meanwhile, and the shared device's queue was contended. Disk space follows the factor 1.28 that one store reached just before the end of a merge of all runs.

## What stands in the way

- **A rebuild in 10 s.** A successor hashes 49 GiB before its swap; see the [options](fast-restart.md).
- **No late message.** It needs a run with a device for each host. Reads start only at the commit, so each cold message pays one read's latency. Starting them at the vote would hide it.
- **Memory.** By proportion, 100 groups take 14 GiB without merges. No merge of 4 GiB has run in a cell, and `-Xmx` still allows for the longest keys.
