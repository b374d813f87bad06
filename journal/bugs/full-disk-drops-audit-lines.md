# Audit lines that met a full disk were lost

**Found by.** An independent tester (a model).

**How it showed.** One host lacked 56 of 82 lines after its log directory had been full.

**Cause.** A failed append was dropped, and the next boot skipped all events before the file's last line.

**Fix.** Up to 16,384 lines wait in memory, and are written in order once there is space. A partial line is cut off
first. If the wormhole restarts meanwhile, it writes those that follow its snapshot.

**Cost.** Up to 3 MB of memory while the disk is full.

**Test.** `HostFaultTest.auditLinesThatMetAFullDiskAreWrittenLater`.
