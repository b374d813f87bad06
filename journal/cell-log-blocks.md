# Torn writes and damage in the cell log

## Problem

Records were appended byte by byte. A torn 4 KiB block destroyed synced records, on all hosts in one power failure.
Recovery took any bad record for the end of the log, so a damaged disk voted as an intact one. After a failed sync,
the next boot trusted the page cache.

## Options

The alternatives were weighed on paper.

| question | chosen | alternative |
| --- | --- | --- |
| torn neighbours | each write takes whole blocks, in files 4 times as large | Rewriting the open block in two alternating positions uses 2 to 4 times the space too, with more code. |
| a flipped bit in the last write | each block holds its content twice, in what was padding | Counting a bad tail as a lost disk would block the cell after an ordinary power failure. |
| a failed sync | a boot's first write copies the segment | Rewriting in place can tear confirmed blocks. Direct reads are missing on some file systems. |
| a lost newer segment | a small file names the generation, written beside the log's syncs | Built first: a final block in the older segment. With it a rotation cost up to 3 syncs in a row, and an election with disks of 200 ms missed its 700 ms. |

The copy also removes what a torn write left behind, so blocks need no chained checksums.

## Cost

`CommitBenchmark DIRECTORY 4 333 10 -XX:TieredStopAtLevel=1`, in alternating runs on a busy 32-core machine.
The noise exceeds the difference.

| build | p50 ms | CPU ms per commit | syncs per commit |
| --- | --- | --- | --- |
| 0.1.0 | 2.1, 2.3, 2.6 | 3.9, 4.1, 4.1 | 6.1, 5.9, 5.8 |
| blocks | 3.5, 2.0, 3.5 | 4.5, 3.5, 4.5 | 5.4, 5.8, 5.3 |

## Rules in detail

Two segment files are overwritten in turn. A snapshot, written in the background, frees the older one.
A host that is further behind gets a snapshot.

| fault | what happens |
| --- | --- |
| a torn write | Nothing synced is lost, because each write has 4 KiB blocks of its own. |
| a flipped bit in a segment | Nothing is lost, because each block holds its content twice. |
| a failed write or sync | The wormhole exits, and a file that it was replacing keeps its content. A boot copies the newer segment before it confirms anything, since the page cache may show what the disk lacks. |
| a bad block before a later write; an unreadable block where the log ends; a missing, truncated or damaged file that is still needed | The disk counts as lost until the host has caught up. |
| an unreadable `replicas/watermark` or `audit.log` | The first counts as a rollback until its next write replaces it. The second is renamed to `audit.log.unreadable`. |
| a read error that ends before the log's first write | The wormhole restarts, and reads its files again. |

A last write that is destroyed whole looks torn, and a log that was restored looks intact. The file `replicas/watermark`
shows that either is a rollback. It holds two positions:

| position | written | a cold start waits, with `newerReplicaHosts`, if |
| --- | --- | --- |
| the last record that the host has synced | after each sync of the log, before its acknowledgement | a host had synced a record that the best log lacks, and fewer than 4 intact disks show that it never committed |
| the last committed record | every 0.2 s, and when the wormhole stops | the best log lacks it |

So each write to the log takes two syncs, one after the other. A log on a disk of its own therefore also waits for the replicas' disk.
