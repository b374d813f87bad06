# A returning host started all its due rebuilds, filled its disk and never rejoined

**Found by.** An independent tester (a model).

**How it showed.** With room for 2.5 states and `transfers_per_host = 2`, 4 joiners started together and exited with
`DISK_FULL` every 5 s.

**Cause.** The slots of an unreachable host are vacated without admission, and the host launched them all. A joiner that
filled the disk kept its partial copy.

**Fix.** `LaunchAdmission` lets a host start a replica on an empty directory only within its joiner limit and its free
space; one rebuild may always run. A rebuild that exits with `DISK_FULL` is erased and waits again. An erasure renames
into a directory that exists beforehand, because a full disk refuses a `mkdir`.

**Cost.** A returning host rejoins its due groups in turn. A launch can wait 25 ms. A rebuild that meets a full disk
fetches everything again. On a host that is short of space, a member can reach its bound before its successor has
started.

**Test.** `OutageTest.returningHostStartsAsManyRebuildsAsItsLimitAndDiskAllow` and
`rebuildsThatFillTheDiskAreErasedAndRepeatedOneAtATime`, and `HostFaultTest.erasesDirectoriesOnAFullDisk`.
