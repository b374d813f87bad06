# Tuning the store in a cell

## Problem

`live-4gb.toml` had never run on the LSM store, since loading its 15.7 million records took 637 s, against 429 s with the tree. A fetch of 4 GB seemed to take 16 to 20 s of CPU.
Unless a figure says otherwise, it is one run with 7 hosts on one machine of 32 cores and one disk, beside other work at a load average of 15 to 70.

## Loading

| limit | for 4 GiB |
| --- | --- |
| the ordering thread under C1, at 4.4 µs for a record in a batch | 70 s |
| the disk: 7 copies, each written about 7 times, at 1.4 to 1.9 GB/s | 110 to 150 s |

| step | MiB/s | over the first | what then limited it |
| --- | --- | --- | --- |
| single records, on a quiet machine | 6.4 | 4,096 MiB | |
| batches of 256 records, from all 14 substations | 9.1 | 547 | Writes were throttled 55% of the time. Merges wrote 5.6 bytes for each loaded one. |
| full speed from a backlog of 8 MiB, paced deletions, 12 writers | 11.6 | 695 | A step of 16 MiB took 175 ms, of which about 40 were CPU time. |
| urgent merges read through the page cache | 10.8 | 4,096 | A step took 151 ms. This run shared the disk with more other work. |
| **7 writers** | **12.0**, or 340 s | 4,096 | Throttled 28% of the time; compaction was idle for 43%. |

The last two runs included a rebuild every 30 s. Loading is still 2 to 3 times slower than its limit.

- **Wrong guess:** batches would remove the limit. The ordering thread was then busy for only 16% of the time.
- The group stream stores each payload too, so a checkpoint writes 1.8 bytes for each loaded one. Those bytes also count toward the next merge of all runs.
- Each writer appends to two key ranges, and such a merge rewrites a table at each. Fewer writers save that, but a group limits each client.
- A load has no garbage, so its merges of all runs free nothing. Skipping them needs a count of overwritten bytes in the manifest. That was not built.
- A backlog of a sixteenth of the state, in place of 32 MiB, stopped a writer for 24 steps in a row in `LsmStoreTest`. It was removed without a measurement.
- Starting a small state's merge of all runs at 8 new tables, in place of one, changed the pinned root in `LsmStoreTest`. It was removed without a measurement too.

## In a cell

A time limit ended both runs before their reports, so no history was checked. The figures come from the raw calls and the hosts' journals.

| | `live-4gb`, 130 of 220 s | `live-shard`, 130 of 200 s |
| --- | --- | --- |
| replies | none late, the slowest 87 ms; p99 of 5 s intervals 9 to 69 ms | not recorded |
| planned rebuilds | 5.1, 4.6, and in the storm 5.9, 6.5 s | 11.3, 12.3, 12.2 s |
| rebuilds after an exclusion | none had ended | 12.8, 9.0, **17.3, 15.1, 31.3 s** |
| rebuilds during the load | up to 15.7 s, 6 overdue | up to 62 s, 7 overdue |
| writes of one host | compaction alone 17 MB/s | 4 to 26 MB/s at 1,000 messages/s and in the storm |

- Neither run reached a steady state. A merge of all runs began just after the load of `live-4gb`, and took the whole run. So these runs do not give the bytes for a message.
  On 1 million rows at 83 messages/s, a replica wrote 8.0 KB for each.
- The shard's slow rebuilds were not profiled. During its load, an unpaced step took 686 ms, and writes were rarely throttled.
- With the wormhole, `write_bytes` in `/proc` showed 10 to 38 MB/s more than compaction explains. Linux may count a whole large folio for each small write to the cell log; that was not checked.

## Interference with the log's flushes

`experiments/lsm-store/disk-interference` has 7 processes work on 1.4 GB, on ext4 with `discard` and no journal. The latencies are those of a direct write of 4 KiB and its flush.

| the others | seconds | p50, ms | p99, ms |
| --- | --- | --- | --- |
| are idle | | 0.2 | 1.5 |
| write through the cache, and sync every 512 KiB | 0.96 | 1.1 | 2.4 |
| the same, every 2 MiB, as an urgent merge does | 0.69 | 5.5 | 7.0 |
| write directly, and sync every 2 MiB | 0.98 | 3.2 | 6.9 |
| the same, every 16 MiB | 1.27 | 4.4 | 14.3 |
| read directly | 0.73 | 10.6 | 214 |
| delete all files at once | 0.20 to 0.27 | **11.6 to 12.2** | **22 to 39** |
| delete one file every 50 ms | 0.71 to 0.80 | 0.2 to 0.3 | 9 to 17 |

Direct writes gain nothing, so the writers stay as they were. A committed checkpoint releases many tables at once, on all members, so deletions are now paced.
Delaying the `unlink` could remove a new file with the same digest. So the name goes at once, and an open descriptor keeps the blocks until their turn.
In a minute of loading, checkpoints and merges then waited 0.3 s behind deletions, in place of 4.8 s.

## Fetching

The earlier figures came from a JVM with the default C2, whose compilations took 4.5 s. A replica of one group runs with C1 alone.
On a memory file system, a quarter of the workers' time was spent spinning on the lock of the one file that all wrote. Requests now alternate between 4 files.

`RebuildBenchmark` with `-XX:TieredStopAtLevel=1`, 4.5 GB, 2 of 6 sources hostile, 3 alternating runs on a quiet machine:

| | seconds | seconds of CPU |
| --- | --- | --- |
| one file at a time | 5.6, 5.3, 6.2 | 13.0, 12.3, 13.8 |
| **4 files** | 5.0, 5.3, 10.9 | 11.5, 12.1, 20.1 |
| from linked files, unchanged code | 2.4, 2.5, 4.1 | 6.0, 6.3, 8.7 |

In the last run, the machine's cores waited 25 s for their host. The other two are 10.3 and 10.8 s of CPU for 4 GB, which still misses 10 s.
In a profile, SHA-256 took 3.9 s, and the socket and TLS 3.3 s.

## Long scans

A scattered scan of 1,000 rows in 30 runs takes 520 µs, against the tree's 355. About 40% is SHA-256, and 20% reads. Parity needs a cheaper check of each block, and none was built:

- A CRC would not detect a deliberate change to an inherited file. Using it only for a replica's own files would speed up the benchmark alone, since rebuilds inherit nearly all files.
- A keyed universal hash would add a second pass to every restore, which already misses its CPU limit.

## A complete run of `live-shard`

One run of 58adcc4a, at a load average of 30 to 50. The history had no wrong answer, but the run **failed** its expectations:
55 of 330,075 messages were late, 5 of them commands. The p50 was 12 ms, the p99 94 ms (32 outside rebuilds), and the maximum 249 ms.
The report counts 2,898 bytes written for a message. The run is too short for the steady state of compaction.

| rebuilds after the load | count | seconds | overdue |
| --- | --- | --- | --- |
| with no other rebuild | 7 | 7.7 to 9.8 | 0 |
| started within 3 s of another host's | 4 | 13.8, 15.1, 18.1, 18.8 | 3 |

**The overdue rebuilds waited for the one disk of all 7 hosts.** A successor verifies 6.4 GB with direct reads. The device read about 900 MB/s
for one successor, and no more for two, so two need 14 s before any replay. Separate disks would not add up in that way; that was not measured.

| option | result |
| --- | --- |
| 8 verifying tasks in place of 4 | Verifying 4,758 MiB took 4.4 and 12.8 s against 9.2 and 5.3, alternately on a busy disk. A nearby sync's p99 was 36 and 20 ms against 17 and 9. Not kept. |
| verifying through the page cache | Not built. A successor would vote for blocks that the device no longer holds, and a rebuild would not repair them. |
| admission before the verification ends | Not built. A hostile predecessor could leave a member that votes for checkpoints without holding them. |

**Loading** took 310 s, or 15.5 MiB/s. In its second half the disk was always busy, and wrote 570 to 900 MB/s, other work included. That is at most
about 8 bytes at each replica for a loaded byte. Rebuilds during the load took 13 to 48 s, and 6 of 7 were overdue.
A host held 1.35 times the workload's 4,800 MiB afterwards, and up to 2.4 times during the load, while replaced directories awaited their erasure.

**The scrub read 7 times its share.** Between rebuilds the device read a steady 110 MB/s, or 16 for each replica. A group's share was 2 MiB, but the scrub
always finished the table that it had begun, of up to 16 MiB. It now resumes within a file, which by calculation leaves 2.4 MB/s. The run was not repeated with that change.

## Reads beside the tree

20 million rows from the page cache, in µs, at a load average of 25 to 75. The LSM store had 19 runs. The tree ran in two processes, and the LSM store twice in one.

| read | B+tree | LSM |
| --- | --- | --- |
| one scattered row; one hot row | 52, 53; 0.84, 0.97 | 12, 11; 0.44, 0.46 |
| 10 scattered rows; 10 hot rows | 60, 58; 2.4, 2.3 | 40, 39; 0.8, 1.0 |
| 1,000 hot rows | 121, 108 | 53, 57 |
| 1,000 scattered rows | 530, 541 | **585, 664** |
| the same in another pair of processes, 8 and 10 passes | 650 to 1,288, median 774 | **648 to 1,211, median 974** |

In a profile of the last row, SHA-256 took 35%, the kernel 10%, and no Java method over 10%. Nothing was changed.

## Three cells at once

One run each of c7c0ae07, together on one disk, at a load average of 30 to 60:

| case | result |
| --- | --- |
| 83 scattered messages/s on 1 million rows | 5,280 bytes written for a message. The other two cells were loading, and 206 of 2,606 messages and 4 of 120 commands were late. |
| a rebuild of 1.1 GB at 2,500 scattered messages/s | 3.5 s, and none late |
| 5 s of 8,300 scattered messages/s on rebuilt members | None was late, and the slowest command took 72 ms. In the next 25 s at 83 a second, a message cost 11,392 bytes. |
