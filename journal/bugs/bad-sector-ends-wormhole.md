# One unreadable sector ended a wormhole at every start

**Found by.** An independent tester (a model).

**How it showed.** With EIO in one block of `segment-0` on 2 hosts, both exited with `cannot read file`, and the cell
stayed down.

**Cause.** `FileStorage.read` read each file whole, and any error was fatal. So it was for the watermark and the audit
log.

**Fix.** Files are read by block, and an unreadable block is filled with a marker that fails its checksum. If the log
ends at such a block, the disk counts as lost, since the block may hold a confirmed write. The clock file is written as
a whole block, which needs no read. An unreadable watermark is deleted, and an audit log renamed.

**Cost.** None.

**Test.** `FileStorageTest.readMarksOnlyTheUnreadableBlock`,
`LogDamageTest.unreadableLastWriteCountsAsLostDiskUntilTheHostHasCaughtUp` and
`HostFaultTest.startsDespiteAnUnreadableWatermarkAndAuditLog`. The simulator has the fault `UNREADABLE_LOG_BLOCKS`.
