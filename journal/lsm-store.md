# A deterministic LSM store

The store is built and tested in the module `storage`. [lsm-switch.md](lsm-switch.md) records how replicas came to use it.
The `package-info.java` files of `blockfile`, `table`, `lsm` and `engine` describe its formats and threads.

## Problem

The runs behind [state-store.md](state-store.md) held cold data beside a few hot keys. Under scattered writes the B+tree rewrites
a 32 KiB leaf for each row, and a joiner repeats all those checkpoints while it catches up. One run of `live-4gb.toml` on f204e09d,
with 7 hosts on one quiet 32-core machine and its disk, had no wrong answer, but:

- Of 85,778 messages 68,141 completed, and 52,687 were late, 2,486 of them commands.
- The p50 was 1,228 ms and the p99 14.9 s. Outside rebuilds they were 7.3 and 47 ms.
- 7 of 8 rebuilds were overdue. The longest took 128 s, and the exposure bound was exceeded twice.
- Loading 15.7 million records of 2 rows took 429 s. A message cost 13.9 ms of CPU, and a replica 273 MiB.

## Method and roofline

`experiments/lsm-store` drives one store on real files, threads and TLS, on JDK 25 with C2. The state has 20 million rows with keys of 9
bytes and values of 100 to 300. A checkpoint follows 830 uniform overwrites, which is 10 s at 83 a second. The steady state is one
*cycle*, from the end of one merge of all runs to the end of the next: 5.2 million writes. Byte counts repeat from cycle to cycle.

| quantity | limit |
| --- | --- |
| bytes for a write | 213 for the row. With a quarter of spare space the oldest run is rewritten 4 times for each written byte, so 1,065. Each tier of merges adds 213, and a replica adds its log block of up to 4,096. |
| a cached point read | one `pread` and 3 µs of SHA-256 for 4 KiB, against 24 µs for 32 KiB |
| verifying 5.0 GB | 3.6 s of CPU at 1.4 GB/s; 1.5 s of the quiet machine's disk at 3.4 GB/s |
| fetching 5.0 GB | 4.0 s at 10 Gbit/s |

## The new store beside the tree

A quiet 32-core machine. Reads and rebuilds are 3 alternating runs, and the other rows one. The LSM store was in the middle of a cycle,
with 19 runs and 4,759 MiB; the tree had 4,147 MiB. Rebuilds had no other load, and 2 of their 6 sources were hostile.

| measure | B+tree | LSM |
| --- | --- | --- |
| bytes that the device writes for a row | 40,127 | **2,017**, and it reads 2,043 |
| checkpoint, p50 / worst | 176 / 289 ms, all cached and not paced | **2.9** / 30 ms |
| CPU for a write | 210 µs | 12 µs |
| point read: scattered from the page cache | 36 to 38 µs | 12 to 14 |
| from the device | 122 to 142 µs | 87 to 112 |
| of 2,800 hot rows | 0.53 to 0.55 µs | 0.44 to 0.66 |
| scan of 10 rows: scattered from the page cache | 39 to 41 µs | 33 to 48 |
| from the device | 128 to 141 µs | **218 to 290** |
| of hot rows | 1.5 µs | **8.2 to 10.5** |
| scan of 1,000 rows: scattered; hot | 352 to 362; 87 to 94 µs | **558 to 576; 142 to 209** |
| rebuild from linked files | impossible; a restart takes 2.6 to 2.8 s | 2.9 to 3.4 s, nothing written, 7.6 to 8.4 s of CPU |
| from peers and a predecessor's directory | | 4.6 to 5.4 s |
| from peers alone | 5.4 to 6.6 s, 16 to 18 s of CPU | 5.9 to 7.0 s, **17 to 19 s of CPU** |
| p99 of a nearby sync in a rebuild | 2.9 to 4.9 ms | 3.3 to 5.3 ms |
| loading through checkpoints | 37 s, 222 bytes a row | **66 s**, 668 bytes a row |
| heap for digests, indexes and filters, mean / most | none; 6 to 24 MiB off the heap | **75 / 96 MiB** |

Two goals are missed. **Scans are slower**, since each seeks in every run. A [cache of merged ranges](#hot-scans) has since closed the gap for hot rows.
**A fetch takes 14 s of CPU for 4 GB**, not 10. Verifying alone takes
almost half of that. The rest is the transport that both stores share, and the writes; it was not profiled further.

## The tree with small leaves and parallel reads

On a shared machine at a load average above 40, so only the bytes are exact. `parallel-tree-reads.patch` has the code.

| leaf / branch | bytes for a row | p50 of a checkpoint with nothing cached | the same with 12 readers |
| --- | --- | --- | --- |
| 32 / 8 KiB | 40,094 | | |
| 8 / 4 KiB | 14,448 | 671 ms | 511 ms |
| 4 / 4 KiB | 11,133 | 858 ms | 555 ms |
| LSM | 1,939 | 49 ms | |

A scattered row dirties its leaf and nearly two branches of its own, so no leaf size reaches 10 KB, even before the log block. A rebuild would
also still rewrite everything.

## The merge policy

Newer runs are merged in tiers, and all runs once the newer ones reach a fraction of the oldest. One cycle each, on a memory file system:

| runs in a tier | fraction | block | bytes for a row | runs, mean / most | disk, most | heap, most |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | 1/4 | 4 KiB | 2,383 | 12 / 26 | 5,350 MiB | 95 MiB |
| **8** | **1/4** | **4 KiB** | **1,939** | **17 / 34** | **5,375** | **96** |
| 16 | 1/4 | 4 KiB | 1,716 | 25 / 57 | 5,330 | 95 |
| 8 | 1/2 | 4 KiB | 1,563 | 18 / 33 | 6,461 | 136 |
| 8 | 1/8 | 4 KiB | 2,593 | 17 / 40 | 4,794 | 74 |
| 8 | 1/4 | 8 KiB | 1,906 | 17 / 31 | 5,266 | 61 |

The aim is 3 KB a message, of which a shard's log is expected to take about 1. The bold row is the one within 2 KB that has the fewest runs and the
least to transfer. Blocks of 8 KiB save a third of the heap, but double the hashing of each read; choose them if a shard's heap matters more.
Levelled compaction was not built: on paper it rewrites a row about 5 times on each of 4 levels, or 4.5 KB.

- **Ten times the rows** (200 million, values of 20 to 60 bytes, 10.4 GiB, 8,300 writes a checkpoint): 500 bytes for a row of 53, so the same
  factor of 9; 18 runs on average; 280 MiB of heap, at most 410.
- **Values of 4 to 12 KiB** are written 2.1 times, and once while loading. They take up to 1.8 times their size on disk, since only a merge finds
  garbage, and only the next one frees it.
- **A flood** of 2 million scattered writes ran at 93,000 writes/s on the shared disk, with the throttle and the pacing on. It included no merge of all runs.

## Choices, failures and wrong guesses

- **A step belongs to the manifest, not to a committed checkpoint.** The first plan derived steps from the last committed checkpoint. On paper, members that
  start before and after the next commit choose different steps, and with 2 silent members neither gets 4 votes. So the manifest holds its merges,
  and a checkpoint never changes the open step. A step's inputs still follow from committed entries alone.
- **Fetching an output is not enough.** After a power failure of all hosts, nobody has the outputs that are newer than the checkpoint. After 2 s without
  a fetched file a replica therefore computes them. It keeps the older manifests while one of its checkpoints is incomplete: otherwise a
  hostile peer could supply only the later outputs, and that checkpoint would never commit.
- **A limit on the number of runs is the wrong throttle.** It would stop writers until a whole merge ends. Instead each 12 merged bytes admit one written byte.
- **Short scans first read a block of every run**: 93 µs against the tree's 57, on the shared machine. With 4 bytes of each newer key in memory, a run
  is read only if it has a row in the range: 53 µs. Remembering a hot key's block took its read from 1.6 to 0.55 µs.
- **The oldest run has no filters.** A table without new writes is moved, not rewritten, but is rewritten once to lose its filters. That
  raised a load's bytes for a row from 563 to 668, and saves 5.5 bytes of heap a row.
- **A deletion looks its key up**, so every tombstone hides a value, and a merge can drop a queue's tombstones long before they reach the oldest run.
  Those over rows of the oldest run remain until they are a quarter of its rows. The first scan after a restore steps over them, which was not measured.
- **One sync for all groups was not reached.** A round writes all groups' files, syncs each, and syncs the directory once: 25 syncs for 12 groups every 10 s.
  Java has no `syncfs`, and a file that groups share could not be named, linked or freed by group. [Packs](shard-store.md) later reached it.
- **Libraries.** Keys are hashed with hash4j's XXH3, whose output is specified. The filter's layout is defined here, because it is part of the root. Guava's
  filter takes a key and not its hash, so it would hash again for each run. That was not measured.
- **Reads use the page cache.** The feared read-ahead did not appear: a cold read moved 4.3 KB, and 7.7 in one run. The tree's `mincore` probe needs mappings,
  which would keep deleted files allocated, so a read counts as the device's if it takes over 20 µs.
- **Nothing waits for a predecessor's directory.** A FIFO or a lease there can block a worker for ever. One worker copies from the end of the list while
  the peers supply its start.
- **One read lease does not prove that a file has no writer.** On paper, a thread can be preempted inside `open` after its permission check, and resume
  after the lease is gone. So `seal.pl` holds its leases, and kills the successor if one is broken or a size changes. Every read is still verified.

## Hot scans

A scan of 10 hot rows spent its time seeking in 18 runs. Each snapshot now keeps the merged rows of the ranges that were scanned without a miss
of the block cache, up to a quarter of that cache's size. A snapshot never changes, so nothing is invalidated; a checkpoint or a step starts an empty cache.
A cache above the memtables would survive those, but every write would have to update it. It was not built.

3 million rows in 18 runs, 3 alternating runs on a shared machine at a load of 65 to 94, in µs:

| scan | B+tree | LSM | with the cache |
| --- | --- | --- | --- |
| 10 hot rows | 2.0 to 2.7 | 8.0 to 15.2 | **1.9 to 4.0** |
| 1,000 hot rows | 127 to 192 | 234 to 353 | 149 to 259 |
| 10 scattered rows | 46 to 94 | 39 to 57 | 45 to 87 |
| 1,000 scattered rows | 421 to 780 | 756 to 1,310 | 1,037 to 1,280 |

Long scattered scans and scans from the device remain slower than the tree's. The model repeats its scans, so that they reach the cache:
with an error of one row in the cache's seek, all 24 seeds of `LsmModelTest` failed, and without it 300 passed.

## Converting released state

The first plan kept only the tree's reader. But the upgrade checks its replay against roots that the replicas computed, so it also needs the tree's merge.
Given that, the rows are migrated in the tree, whose new nodes go to a scratch file, and then stream into `BulkLoader`. Migrating in the LSM store
would have needed its engine, and would have left several runs. The allocator, the reference counts and the hash index are gone: a sorted array of 8 bytes a record finds a node.

The price is a second copy of the state until the operator deletes the old one. In return `state.dat` is never written. One run each, at a load of 50 to 65:

- A killed cell of 0.3.0 with 100,000 records and 369 MiB of state took 39 s for 7 hosts. All printed one digest, and every record was read back.
  Before that, a disk with 177 MiB free was refused, an upgrade was killed while it wrote tables, and 0.3.0 served again.
- 20 million rows, 4,147 MiB, went from a tree into tables in 59 s with `-Xmx128m` and C1. That is without a replay or a migration. Indexing took 18 s of it.

## Review

Reading the store for lost data, different roots and hostile sources found one fault, which the tree's transfer had too. Every request restarted
a piece's hedge delay, which is 25 ms plus twice the next source's latency. Two silent sources that closed their links alternately were asked again
after each reconnection, so correct sources with a latency of 500 ms were never asked. Now a source restarts the delay only once in a round.
The first test of it passed without the fix: its attackers were silent from the start, so they never got to hold the last piece together.

Two limits remain. A restore deletes nothing, so a joiner whose link is slower than the group's compaction collects obsolete files until it is replaced.
And while a predecessor's directory blocks its worker, a joiner does not report that a checkpoint is missing.

## Checks

`LsmModelTest` passed 500 seeds of lagging, crashing, full, damaged and rebuilt replicas (`-Dgridcast.storageSeedCount=500`; CI runs 24).
`LsmCrashTest` fails the disk and its power before each operation of a history, and of a restore. Jazzer ran each of the 6 new targets for a minute without a finding.

With `trial-switch.patch` (at e9e71bce), in which each checkpoint waits for one step in place of a vote, 600 simulator seeds passed. The trial found that a restored store
did not yet know its write budget. It has not run in a real cell. These scenario tests failed with it:

| test | cause |
| --- | --- |
| `checkpointThatTakesSecondsDelaysNoClient` | the patch's wait; it passes without |
| `membersNeitherAnswerNorServeStateToOldKeys` | it sends the tree's request frame |
| `heapAndDiskStopGrowingUnderSteadyLoad` | its state grows, one step for each checkpoint does not keep up with tiny tables, and their indexes are on the heap |
| `largeEventsCostTheirSizePlusFivePercentAt128Kbit` (0.2% over), `receivesOneCopyOfLargeEventsAt64Kbit` | not found |

## Rules in detail

### Structure

| layer | where | content |
| --- | --- | --- |
| memtable | heap | the writes since the last checkpoint |
| frozen memtables, at most 2 | heap | the writes of checkpoints that are not yet synced |
| table | a file `state-GROUP-DIGEST` of up to about 16 MiB | rows in key order, with an index and a Bloom filter |
| run | one or more tables | the output of one checkpoint or merge; its rows hide those of older runs |
| manifest | a file `state-GROUP-DIGEST` | the list of runs, and the merges in progress; its digest is the group's root |
| shard manifest | a file `state-shard-DIGEST` | each group's root, and the shard's own data, such as the hash of its log; its digest is the checkpoint's root |

A checkpoint freezes the memtable, and a worker writes it as a new run, with a new manifest. It reads nothing, so its cost follows
the writes and not the size of the state. An unchanged group writes nothing. A member votes for a checkpoint once all its files are synced.
A file is deleted once no retained checkpoint and no merge needs it. The space of large files is freed 100 ms apart, since a burst of discards delays votes.

### Compaction

Merging runs frees overwritten rows and keeps reads short. Eight runs of similar size are merged into one. All runs are merged once
the newer ones reach a quarter of the oldest. Values above 1 KiB stay in their file, unless it is small or a third of it is garbage.

A merge advances in steps of about one table:

1. The manifest determines the next step. Each member computes it in the background, and syncs its output.
2. The member votes for a record that names that output, as it would for a batch.
3. When the record commits, every replica changes its manifest at that position of the log.
4. A replica that lacks the output fetches it. If no peer supplies it within 2 s, the replica computes it.

Applying never waits for a step. Writes that outrun compaction by 32 MiB are delayed until the next step commits, and commands only at 64 MiB.

### Compaction records

Each checkpoint adds files to [the state](../docs/concepts/storage.md), and compaction merges them in small steps. The root names those files, so the log
must say where each step takes effect.

1. Every replica computes the open step in the background, and syncs its output.
2. A member votes for a `COMPACTION` [record](../docs/concepts/protocol.md#verified-execution), which names the step and the digests of its output. It repeats the vote
   each second, so an idle group finishes its merges too. Groups with a direct application have these records as well.
3. Every replica applies the committed record at its index, and ignores it unless it names the open step. A replica that lacks the output
   reads the step's inputs meanwhile. It fetches the output, and computes it if its peers lack it or no file arrives for 2 s.

Each 12 merged bytes pay for one written byte. The unpaid bytes are the backlog, and members delay votes to bound it:

| backlog | what is ordered |
| --- | --- |
| under 32 MiB | every request |
| 32 to 64 MiB | roster updates, and the requests of a client with a pending command, also in a proposal |
| more | no request, until further steps commit |

### Reads

A point read checks each run's filter in memory, and then usually reads and hashes one block of 4 KiB. Verified blocks are cached.
A scan reads every run that has a row in its range, so it costs more. In the oldest run it reads up to 8 blocks ahead. The journal has the measurements.

While reads go to the device, as on a rebuilt member, workers load the keys that queued operations will read. Applying waits for them,
for at most 10 ms plus 0.5 ms a key, while the ordering thread goes on voting. A key that depends on a stored value is still read synchronously.

The group does not wait for its three slowest members. One whose disk cannot keep up with a burst of
reads falls behind, and catches up afterwards.

### Formats

A file is its content, in blocks of 4 KiB, followed by the SHA-256 digest of each block. The digest of that list names the file.
So each block can be verified alone, once the list is known. Sizes and formats determine the root, and cannot differ within a shard.

| item | defined in |
| --- | --- |
| file | `storage/blockfile/package-info.java` |
| table and row | `storage/table/package-info.java` |
| pack | `storage/blockfile/PackIndex.java` |
| manifests and compaction record | the package `storage/lsm/package-info.java` |
| transfer frames | `storage/transfer/PieceRequest.java`, `storage/transfer/PieceResponse.java` |

### Limits and costs

| item | value |
| --- | --- |
| key, value | 320 bytes, 544 KiB; an application has 256 bytes and 128 KiB |
| disk | up to 1.3 times the state, or 1.8 times with values of several KiB; up to one more copy while a checkpoint retains a merge's inputs; up to 512 MiB of deleted files for 3 s |
| files | about 350 for 4 GB, or 800 with large values; each takes 2 descriptors |
| disk writes | about 10 bytes for each byte of a scattered row, and 2 for a large value; the batch log adds up to 4 KiB a round |
| heap | 3 memtables and the caches; for digests, indexes and filters, 2% of a state with rows of 200 bytes, and 4% at 50 bytes |
| packs | up to 4 MiB each; one stays for each checkpoint whose run is not yet merged, usually fewer than 8 |
| sealing | about 4 s, or 10 s for 12 groups; a quarter of the [file limit](../docs/concepts/threat-model.md#memory-and-disk), and 1.2 × `state_mib` + 512 MiB |
| threads | 1 when idle; up to 16 workers on demand |

A deleted or overwritten row takes space until a merge reaches it.
