# A full disk erased the only copy after a restore

**Found by.** A developer (a model), by reading [the deferral of wipes](restore-wipes-only-copy.md). It was then reproduced in the simulator and on a cell.

**How it showed.** One host's backup had the group's newest data and both of its slot's directories, and the log assigned the one with the data to a rebuild. The restore
filled that disk, so the joiner exited at its first write, and the host erased its directory. `cold-start --accept-data-loss` then gave up a confirmed write.

**Cause.** A rebuild that exits on a full disk loses its partial copy. The deferral prevented that only for a slot's last directory, since the space might be what the quorum needs.

**Fix.** That erasure waits exactly as the wipe at a launch does (`WipeDeferral.defersErasure`). With the fix, the same cell kept the write.

**Cost.** If a host restarts during a rebuild, its disk is full and the group has no quorum, the partial copy stays until the operator frees space or the other slots have a quorum.

**The other erasures**, by reading:

| erasure | why it spares an only copy |
| --- | --- |
| the wipe at a launch | It is deferred. A successor starts only after its predecessor's admission, or with a quorum. |
| the other directory, at an admission | The new member has synced all committed data. |
| a directory above the disk limit | It [waits for other copies](disk-limit-erases-confirmed-write.md), and the limit includes what the host found at its start. |
| `trash/`, at a host's start | It holds only what one of these has discarded. |

**Tests.** `MissingBatchScenarioTest.restoreOntoAFullDiskKeepsTheOnlyCopy` and `WipeDeferralTest.fullDiskErasesNeitherDirectoryUntilTheGroupHasAQuorum`.
