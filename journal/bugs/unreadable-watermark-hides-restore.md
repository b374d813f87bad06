# An unreadable watermark hid the restore of all cell logs

**Found by.** Reading. The developers (models) reproduced it on a real cell: `reproductions/fixes-of-disks/unreadable-watermark-hides-restore`.

**How it showed.** All 7 cell logs were replaced by older copies, and `replicas/watermark` was unreadable for the first 12 s of the next start. The cell started from the older logs, without the later commits.

**Cause.** The wormhole deleted an unreadable watermark at once, and then counted its log as complete.

**Fix.** Such a host reports a stored position that every log lacks. So the [existing rule](restore-recent-cell-log.md) applies: a cold start needs 4 other hosts with complete logs.
The file is deleted only at its first write, and until then it is [read again](transient-read-error-blocks-cold-start.md). No format changes.

**Cost.** If 4 watermarks stay unreadable after a power failure, the cell waits for `cold-start`. That loses nothing unless the logs were restored.

**Tests.** `HostFaultTest.waitsWithFourUnreadableWatermarksUntilOneIsReadable`, and `LogDamageTest.startsOnlyWithAQuorumOfReadableWatermarks` for the rule.
