# Backup and restore

## The problem

The only backup was a copy of every host's `state`, which works under the old keys alone. The runbook for a compromised host
said to load trusted state under new keys, and no command could.

## Decisions

| question | chosen | rejected, on paper |
| --- | --- | --- |
| Who may read state? | An ordered operation opens a local grant at each member. Roles, revocations and replays are then the log's work. | A credential on the transfer port: that thread has no roster. |
| Which root? | The first committed checkpoint after the operation, on 3 matching reports with a random transfer id. | A record with the root: it changes the state for a read, and allows one backup at a time. |
| Who dials in a restore? | The administrator. The replica's importer uses the accepted link as an eighth source. | Replicas: their firewall forbids it. |
| How do staged files survive a restart? | An empty group keeps unknown complete files until it is a current member. | A staged root in the manifest: a second record and a committed checkpoint before each vote. |
| Old generations under new keys? | Reset, with the sessions. | Kept: `init` issues generation 0, so every client that was ever added again would be locked out. |
| Undecided calls in a backup? | Dropped. | Left to the new epoch: one without an expiry would run. |

`model/adoption.pml` was written after the code. It holds in 1.8 million states, and its 5 broken variants fail. With the unknown files deleted at
a restart, 2 of the 6 simulated power failures after the record left the shard without members.

## What failed

The figures are for 4.8 GB, with 7 hosts on one disk and a load average of 27 to 118 from other work.

- The first large restore exhausted a heap of 1.5 GiB at 1.3 GB, in every member. Each piece from the administrator was a new array, which the
  buffer pool kept. The simulator's states are too small to show that. The pool is now bounded, and uploads take from it.
- A complete backup waited for its last order when the cell stopped. That order is now optional.
- With 5 concurrent writes in each member, a restore took 54 s, and the neighbouring group had a median of 40 ms and 13 late messages of 4,450.
  With 1 it took 66 and 80 s, with medians of 55 and 26 ms, and 91 and 3 late. Those runs decide nothing: the last had 38 ms before it began, and the other fell from 165 MB/s
  and 10 to 24 ms to 35 MB/s and 100 ms in its middle, for a cause that was not found. One write stays, since it reached the highest rate. Measure it again on quiet hosts.
- A restore misses 15 s here in any case: the disk wrote 0.66 and 0.94 GB/s, and 7 copies are 34 GB.
- A fifth large backup reached 2.9 GB in 19 s, at a load average of 118. Then its cell and load generators stopped too, for an unknown cause.

## A backup could replace the only copy of withdrawn entries

The check before a repeated backup compared only history ids. A truncation or a rollback of the hosts keeps the history, so the next scheduled backup deleted the files
that still held the lost entries. A reviewer (a model) found it by reading. A backup is now also refused after a new fork below the earlier backup's last index.

## A lead on counting cells

An added group's history from before a forced cold start counts as a second cell: [reproduced, and open](bugs/forced-start-counts-cell-twice.md).

## Rules in detail

### How it works

The administrator sends each group an ordered `TRANSFER` operation, and repeats it 4 times a second. Each member that applies it lets that key use
its [transfer port](../docs/concepts/storage.md), for that group's files alone. The log thus decides who may read state, and a revocation ends the access.

**Backup.** The members vote for an early checkpoint, retain the first committed one that covers the operation, and report the group's root in it.
The administrator accepts a root from 3 members of its leased view. It fetches the files as a joiner does, and verifies each piece.

**Restore.**

```text
administrator          each member                          wormholes
  |-- CHECK ------------->|  refuses, or accepts                |
  |-- STAGE, files ------>|  verifies and syncs them            |
  |<-- progress ----------|                                     |
  |-- ADOPT ------------->|-- vote for the ADOPT record ------->|
  |                       |<----------------------- committed --|
  |<-- adopted -----------|  replaces the rows, if still empty  |
```

A member votes only with all files synced, and its host keeps them while the vote can commit, also through a restart. So at least 2 correct hosts hold
a committed record's files. A replica that lacks them fetches them from its peers, and only that group waits. The administrator gives slower
members 2 s after a quorum is ready, or as long as the quorum took. A checkpoint follows the record at once.

| limit, at each replica | value |
| --- | --- |
| rate at which administrators read | 96 MiB/s, over at most 4 links |
| open transfers of a group | 2; a third replaces the least recently renewed |
| a transfer that is not renewed | ends after 30 s, and frees its files |
| a retained checkpoint | 10 minutes; a slower backup continues with a newer one |
| no progress | the command fails after 120 s |

### Times of the commands

All 7 hosts, the command and unrelated builds shared 32 cores and one disk that writes 0.7 to 0.9 GB/s. The times include the command's start. Each group
that had data got 83 multicasts/s. The restored group's neighbour in its shard got them during a restore.

| command | runs | time | messages over 200 ms |
| --- | --- | --- | --- |
| backup of 0.2 MB | 3 | 2.1, 2.4 and 11.7 s | 0 |
| backup of 4.8 GB | 4 | 10.3, 10.4, 15.6 and 24.7 s | 0, 0, 0 and 250 of 4,099 |
| the same again, fetching 0.7 MB | 1 | 8.6 s | 0 |
| restore of 4.8 GB | 2 | 66 and 80 s | 91 of 5,515, and 3 of 6,654 |

That disk needs at least 36 s for the 7 copies of a restore. Hosts with their own disks were not measured.
