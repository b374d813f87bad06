# One store for a shard's groups

## Problem

A shard restores, transfers and checkpoints about 12 groups together, but one slow group must not hold up the others. And a checkpoint of 12 groups took
[25 syncs](lsm-store.md), each a commit of the file system's journal on the device that votes wait for.

## One sync

| option | syncs | result |
| --- | --- | --- |
| a table and a manifest for each group, and the shard's manifest | 26 | built first |
| the groups' manifests inside the shard's | 14 | on paper: 370 KB for 12 states of 4 GB, also for unchanged groups |
| `syncfs` | 1 | Java 17 lacks it, and it waits for the other replicas' writes |
| one file that is part of the root | 2 | on paper: a group could no longer be moved or backed up alone |
| **a pack, which is local to the replica** | **2** | 14 flushes of the device for 7 checkpoints of 12 groups, in each of 3 runs; 249 bytes for a row of 213 |

The second sync is the directory's. The earlier objection, that a shared file cannot be named or freed by group, holds only if the root names it.
A pack costs space, since it stays until its last member is merged. So it is limited to 4 MiB, and its members to one piece.

The first plan sealed packs like other files. A successor would then index packs of a hostile predecessor, which can list any names: every bound on that
index also let them hide the successor's own packs after a restart. So packs are not linked, and their members are copied or fetched, about 20 MB for 12 groups.

A group's memtable waits at most 100 ms for the other groups. After that it is written alone, which costs syncs but no root changes.

## Figures

A machine of 32 cores with no other load, though its host was busy in the second of 3 runs. JDK 25 with C2, `experiments/lsm-store`, 4,366 MiB in 11 runs.

| measure | result |
| --- | --- |
| one group from linked files | 2.5, 4.0 and 3.4 s; 6.5 to 8.2 s of CPU |
| one group from peers, 2 of 6 hostile | 6.1, 10.0 and 6.9 s; 16.2, 20.2 and 18.9 s of CPU |
| sealing the 3,339 files of 12 groups | 1.6 to 1.8 s |
| verifying those 52,401 MiB, with one copy on the disk | 38.0 and 36.1 s, 78 to 81 s of CPU; a timeout of the harness cut off the first run |
| p99 of a nearby sync meanwhile | 3.7 to 4.0 ms |
| heap for their digests, indexes and filters | 708 MiB, or 55 MiB for 4 GiB |

The shard's restore reads 1.5 GB/s, half of what 16 readers got from that disk. Four workers hash, which is half of a host of 8 cores, and the deadline has room.
More were not tried. Sealing had a fixed timeout of 3 s, which a busy disk would have exceeded, so it now grows with the number of files.

**A fetch still misses 10 s of CPU for 4 GB.** One profile on a shared machine, 15.4 s for 4,349 MiB:

| part | seconds |
| --- | --- |
| the JIT compilers | 4.5 |
| SHA-256 | 2.9 |
| copies between the heap and native buffers | 1.3 |
| AES-GCM | 0.5 |
| the rest of the workers: writes and wake-ups in the kernel, checksums | 3.2 |
| the rest of the transfer thread: the socket, TLS records, scheduling | 2.2 |
| starting the JVM | 0.6 |

No single part of the store is left to remove. The transfer's own threads take 10.1 s, or 8.9 for 4 GB.

## Scans

A scan of 10 rows reads two adjacent blocks of the oldest run half of the time. Reading ahead, 2 blocks and then up to 8, in 3 alternating runs, in µs:

| scan | before | reading ahead in every run |
| --- | --- | --- |
| 10 rows from the device | 166, 188, 195 | 133, 168, 154 |
| 10 rows from the page cache | 17, 27, 23 | 19, 37, 33 |
| 1,000 rows from the page cache | 429, 580, 520 | 410, 573, 591 |

Because of the second row, only the oldest run now reads ahead. That variant was not measured on a quiet machine. The guess that system calls slow long scans
was wrong: in a profile, SHA-256 takes about 30% and the merging of runs 10%. They remain about 1.5 times slower than the tree's.

A keyed checksum of 8 bytes in place of each block's digest would remove most of that hashing, and 24 MiB of heap for 4 GB. It was not built: a read would then be
protected from a changed file by something weaker than the digest, and every restore would compute both.

## Loading

`live-4gb.toml` loads 15.7 million records as single messages, with at most 1,536 unanswered. These runs had C1 and a machine at a load average of 56 to 110, so only the shares mean anything.

- The ordering thread was busy for 30% of the time, and no thread of the generator for more than 8%. So neither one's CPU was the limit.
- Half of that thread's samples sought keys in the runs, mostly absent ones. Remembering an absent key for its second lookup left 37%.
- With 6,144 unanswered messages, loading was no faster, and writes were throttled for 10 to 37% of the time.

So the throttle is one limit. By the source, a merge pauses until half of the backlog is used, and the memtables then already take the other half.
Ending the pauses earlier was not tried, since it needs a quiet machine to show its cost in latency. Loading remains slower than with the tree.

## In a cell

One run each, with one group, on a machine at a load average of 60 to 110:

| case | result |
| --- | --- |
| 83 scattered messages/s on 1 million rows | 6,434 bytes written for a message |
| 7 rebuilds of 1.1 GB | 2.3 to 2.7 s |
| 5 s of 8,300 scattered messages/s after those | No command was late, and the slowest took 92 ms. 3,085 of 41,602 other messages were late, and the slowest took 314 ms. None was late on hot rows. |

## Rules in detail

The groups of a shard share a directory, a block cache and the workers. Each freezes its memtable when it passes the checkpoint's index, and goes on.
The memtables are written once all groups have passed. After 100 ms they are written anyway, so a lagging group holds up no other.

Syncs delay votes, so the new files of up to 512 KiB are written as one **pack**, `state-pack-DIGEST`. A checkpoint then takes one sync of that file and one of the
directory. A larger table has its own file and sync. No root depends on packs, and a joiner fetches their members like other files. A pack is deleted with its last member.

| shared resource | rule |
| --- | --- |
| reads ahead of applying, 12 at once | Groups take turns by the key. Those that wait for a command get 3 of every 4 reads. |
| compaction, 2 slices of 1 MiB at once | Groups take turns by the slice. Those with a backlog of over 8 MiB get 2 more workers, which do not pause until it is gone. |
| restore and transfer | One for all groups. The shard is restored when every group is. |

## Two faults of packs (fixed)

- **Closing a store could delete a needed pack.** A pack counts as unused once no member is open, and a worker may still be deleting unused packs
  when the catalogs close. It was found when a benchmark that closes its store right after the restore could not restore it a fifth time, for lack of one file.
  A close now disables those deletions first. Test: `FileCatalogTest`.
- **The scrub reported a pack's damaged index as an I/O error**, not as `DamagedStateException`. The replica ended as it should, but the simulator
  found no injected fault to explain that error (seed 39569 at c7c0ae07). Test: `PackTest.scrubDetectsADamagedIndex`.
