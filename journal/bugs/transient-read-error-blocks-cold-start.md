# A transient read error in the cell log prevented a cold start for ever

**Found by.** Reading. The developers (models) reproduced it on a real cell: `reproductions/fixes-of-disks/transient-read-error-blocks-cold-start`.

**How it showed.** The only 4 hosts with the last commits could not read the last block of their logs for 12 s after a power failure. 40 s after the errors had ended,
`no_coordinator` still listed them as `lostDiskHosts`. Nothing was overwritten, but the runbook's next step is a forced start, which discards those commits.

**Cause.** A wormhole read its log once, at its start.

**Fix.** `ReadErrorMonitor` reads such a block again every 2 s, until the log's first write. Once it is readable the wormhole exits, and the launcher restarts it.
A file whose inode is unreadable no longer counts as absent: the start fails, and is repeated.

**Rejected.** Reading again inside the running wormhole. It would have to replace the log under the election, and a restart already does that safely.

**Cost.** Nothing without a read error. A host that has a coordinator writes at once, and so is not restarted.

**Tests.** `HostFaultTest.waitsWithFourUnreadableWatermarksUntilOneIsReadable` and `FileStorageTest.monitorsAnUnreadableBlockUntilTheLogIsWritten`.
`LogDamageTest.overwritesNoLastWriteThatIsUnreadableOnAllOfItsHosts` checks that a waiting host writes nothing, which was true before.
