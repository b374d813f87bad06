# Torn blocks, failed syncs, deleted files and full disks

The simulator's disk tore only the bytes of a write, and never failed. Once it wrote back whole 4 KiB blocks and kept
the pages of a failed sync in its cache, 5 of the 7 tests in `DiskFaultTest` failed. `state.dat` was safe from
torn blocks, since it only ever writes whole free ones.

## Torn blocks

Batch records start on 512-byte boundaries, so each sync rewrote the block of its synced neighbours.

| option | space for 8,192 retained batches of 400 bytes, calculated | |
| --- | --- | --- |
| a new block for each sync | 32 MiB | Each block is zero-filled first, so a new replica writes twice as much until it reuses its files. |
| two blocks that alternate until one is full | 4 MiB | Chosen. It writes one block a sync too, and the file format does not change. |

The older of the two blocks is reused only after the newer is flushed. The write and the flush are separate calls,
so one flush can later serve several replicas; a write that comes before the flush takes a new block.

Direct writes leave nothing in the page cache, so the last 128 KiB of batches stay on the heap for peers' fetches.

The change has no cost that these runs resolve. With 4 groups at 333 messages a second for 15 s, alternately on a busy
32-core machine, a message took 10.0, 11.1 and 10.4 ms of CPU before it, and 10.9, 9.9 and 11.7 ms after it. The p99 was
11.3, 11.2 and 9.2 ms, and then 13.8, 7.3 and 12.5 ms. A replica has 50 MiB in both.

A wrong step: a segment was first full at a file position. With the simulator's segments of two blocks, every
second sync then created a file, and a burst on slow disks took 226 ms. A segment is now full by the size of its records.

## Failed syncs

The replica already exited on a failed sync. The fault was in its successor, which scanned the cache, synced
without an error, and voted. A marker file cannot be written reliably to a failing disk, and rewriting all
recovered data costs 4 GB of writes at each restart. Reading with `O_DIRECT` costs only reads, so rewriting remains
for file systems without it. The stale pages can also hide a record that the scan found, so a node that fails its
digest is read again from the device before it counts as damage.

## Deleted files

Exiting on detection is the obvious repair, and the worst one: if every host's files are gone, the open descriptors
are the last copy. A copy by the supervisor through `/proc` would have root write into a hostile replica's
directory. Each process therefore copies its own files back, and goes on running. That adds about 130 lines to the trusted
component, which shares them with the replica. A sandbox cannot recreate its mounted directory, so the host orders a rebuild then.

On a development cell, with the files of all 14 processes deleted, `status` showed 14 alarms 5 s later, and the
values survived a restart. With all directories deleted, the 7 rebuilds had ended 27 s later.

An overwrite in place cannot be undone. It is detected when a file shrinks, or changes while its process has not
written it for two checks.

## Full disks

Three crashes made each slot a suspect, and a group may rebuild only 2 suspects an interval: that was the 5 minutes of
`degraded`. An exit code would let a hostile replica hide its crashes, so the wormhole looks at the free space itself.
After 70 s on a full ext4 file system, a development cell was healthy at the first check, 4 s after space was freed,
with one batch file a replica. An exhausted quota still counts as a crash, since a rebuild is its repair.

## A stalled joiner

Members kept every batch since a joiner's checkpoint, for up to 16 × T_D and without a limit on bytes. A joiner fetches
batches while it restores, so it needs old ones only under a high rate. It now raises the limits on count and bytes
4 times, and leaves the limit on age.

## Rules in detail

### Crashes and damage

A file is written under a name that ends in `.new`, or in `.part` if it is fetched. It is then synced and renamed, and never changed.
A power failure therefore leaves every retained checkpoint intact.

At its start a replica hashes the files of the committed checkpoint, and fetches the pieces that are missing or wrong. Only then does it delete
its other files. An interrupted restore resumes, also toward a newer checkpoint, and an old, damaged or hostile directory costs only time.

A failed write or sync ends the replica. Linux then keeps the unwritten pages in its cache, and lets the next sync
succeed. Recovery of the state and of the batch log therefore reads the device, not the cache. On a file system
without direct I/O it writes back what it reads from a writable file.

| damage is detected | by |
| --- | --- |
| when a block is read | its digest |
| when a piece is served | a checksum kept in memory, so that a correct source never appears to lie |
| in the background | a scrub every 10 s of 1/256 of the state, between 1 and 16 MiB: 43 minutes for 4 GiB |

The replica then exits, and its next incarnation fetches the damaged pieces. Files that are [deleted or replaced](../docs/tasks/runbooks.md#lost-files)
under a running replica are written again.

### The batch log

Batches are stored by digest in files `batches-N` of about 4 MiB. A record starts on a 512-byte
boundary with the bytes `GCB`, the version 1, the length and the SHA-256 digest, so a damaged record
hides no other. Files are zero-filled ahead and reused, which keeps the file system's journal out of a
sync. A restart continues in a file that has room.

Before its votes, a replica makes one direct write of whole 4 KiB blocks. A power failure can destroy all of a
block that is being written, so no write touches the only durable copy of a record: new records join those of a partly
filled block in another block, and the first is reused once that copy is flushed.

A batch is kept while a vote for it is open, and back to the older of two committed checkpoints. Beyond that it is
kept for 120 s, within 8,192 batches and 128 MiB, or 4 times that many while a joiner may need it. A joiner that
falls further behind restarts from a newer checkpoint.

A file is reused once none of its batches is kept. Proposals that never commit share files with batches that do, so after each
committed checkpoint the files may take at most twice the size of the kept batches, plus 128 MiB. Beyond that the replica copies the kept
batches out of the sparsest files, syncs, and reuses those files.

When no peer has supplied a batch for 2 s, a successor searches the directory that it replaced for all batches that it lacks. It
reads 4 MiB in each round of its event loop and keeps no index, so a hostile directory of any size cannot block it.
