# A predecessor altered a sealed file after its successor had joined

Found by an independent tester (a model). Fixed.

**Symptom.** The predecessor queued a direct read into a shared mapping of a state file, and unmapped and closed the file. The read completed after the handover, and the successor found the file damaged.

**Cause.** A read lease counts writable descriptors and mappings. Pages that direct I/O has pinned outlast both.

**Fix.** While it holds the lease, `seal.pl` evicts the file from the page cache, and checks with `mincore` that each page was absent once. Linux evicts no page with a further reference,
and the lease prevents new writable mappings. So this covers every way to pin a page. A file that fails is copied or fetched. The sandbox also refuses `io_setup`.

**Tried.** Only on paper. Refusing `io_setup` alone leaves a thread that blocks in a synchronous read. Refusing `MAP_SHARED` would stop the JVM, which maps its modules so, and a filter cannot tell
which mapping `mprotect` makes writable. Copying all files would write the whole state at every rebuild.

**Cost.** Each file is evicted once, at its first sealing. The successor hashes it from the disk, and the predecessor's next reads of it miss the cache. This was not measured with a large state. Nothing is sealed on tmpfs.

**Test.** `SealTest.refusesFileWithAPinnedPage`, which failed before. A pipe holds the page there.
