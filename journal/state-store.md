# The state store

## Problem

A replica holds 4 GB of sorted keys on a heap of a few tens of MiB. Every 10 s, or every 8 MiB of
writes, all replicas must compute the same Merkle root without pausing ordering. A joiner must be able
to verify pieces of that state one by one from sources that may lie, and a restart may trust nothing
on its disk. Up to 2,100 replicas run at once, so memory and threads per process count.

## Candidates

1. **A copy-on-write Merkle B+tree under a memtable.** The tree is the storage structure, so a
   checkpoint hashes exactly what it writes, and the unit of storage is the unit of transfer.
2. **RocksDB under hashed key ranges.** 65,536 ranges, a two-level Merkle tree over them, blob files
   for large values, no write-ahead log, no compression. RocksDB's files differ between replicas, so
   the root has to cover logical ranges, which a checkpoint reads back and hashes. The prototype is
   `experiments/state-store/RocksDbCandidate.java`. It omits ordered scans and keeping old checkpoints
   across a crash, both of which would cost it more.

LMDB and deterministic immutable segments were not built. LMDB needs the same logical ranges as
RocksDB. Segments need compactions at the same log position on every replica, so all 7 would rewrite
gigabytes at once.

## Measurements

`experiments/state-store/run {MerkleTree,RocksDb}Candidate DIRECTORY MIB VALUE_BYTES`, JDK 25 with a
replica's flags, on a shared 32-core machine at a load average of 18 to 25. One run each, so small
differences mean nothing. "Typical" is 2,490 puts of 120 bytes in three key ranges for each checkpoint.
"Uniform" overwrites 128 random values of 64 KiB.

| measure | Merkle B+tree | RocksDB |
| --- | --- | --- |
| typical, no other state: checkpoint p50, bytes written | 5.9 ms, 589 KiB | 40 ms, 816 KiB |
| typical, beside 1 GiB: checkpoint p50, bytes written | 6.2 ms, 606 KiB | 141 ms, 48 MiB |
| uniform, 1 GiB: checkpoint p50, bytes written | 50 ms, 9.2 MiB | 40 ms, 34 MiB |
| loading, each 8 MiB: checkpoint p50, bytes written | 27 ms, 8.5 MiB | 35 ms, 29 MiB |
| a put of 120 bytes, of 64 KiB | 0.4 µs, 0.9 µs | 2 µs, 49 µs |
| pause of the ordering thread, p50 / worst | 0.1 / 3.2 ms | 0.02 / 0.7 ms |
| moving 1 GiB: time, CPU | 1.8 s, 9.4 s with TLS, over 5 cold processes | 2.2 s, 11.7 s with no network, in 1 process |
| worst nearby sync meanwhile | 4 ms | 18 ms |
| resident memory with little state | 69 MiB | 90 MiB |
| resident memory after loading 1 GiB | 826 MiB, see below | 86 MiB |

The B+tree wins where the fleet spends its time: a typical checkpoint beside a large state is 23 times
faster and writes 80 times less. Hashing spreads a few hot keys over thousands of ranges, each of which
also holds cold data, and the flushes keep compaction busy. RocksDB is a little faster under uniform
overwrites, where the B+tree reads and hashes each old leaf that it replaces.

The 826 MiB was garbage, not live data: memtables are on the heap, and the collector let them pile up.
That is the real price of this design, and state-transfer.md has the fix.

With 4 GiB the typical checkpoint took 3.1 ms (606 KiB) and the uniform one 46 ms, on a quieter
machine, so neither depends on the size of the state.

## Choices within the B+tree

- **No metadata on disk.** An index or a free list would have to be verified against the root anyway.
  Scanning and hashing a cached 4 GiB file takes 1.1 s on 6 threads, and needs no recovery code.
- **An index by digest, not locations in parents.** Locations in parents need no memory, but a joiner
  could not then find nodes of a half-fetched tree, nor serve them. The index costs 48 bytes an entry.
  It keeps the whole digest, since a client could find two values with the same 64-bit prefix.
- **A nonce in each record header.** Found on paper: a freed value that contains the exact bytes of a
  later record would still verify after that record overwrote it, and a scan would skip the live record.
- **A checkpoint drops the nodes that it replaced from the cache.** A plain LRU cache would fill with
  dead versions of hot leaves on every replica, however small its state. At first the whole cache was
  dropped, which would also have lost what was prefetched (uncached-members.md).
- **The shape depends on history.** A history-independent tree (content-defined boundaries) is not
  needed, because replicas merge the same writes at the same positions, and a client could choose keys
  that never form a boundary.
