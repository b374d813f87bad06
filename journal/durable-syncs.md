# A host refuses to start unless its syncs are durable

**Problem.** An independent tester (a model) mounted ext4 with `barrier=0` on a device with a write cache: 50 overwrites with `fdatasync` sent no flush. The probe of the shared flush noticed, and fell back to each replica's own `fdatasync`,
which the manual called equally safe. A power failure of all hosts would have lost confirmed messages.

**Rules of `SyncDurability`.** They follow the kernel's sources and its documentation of `queue/write_cache`.

| case | rule | reason |
| --- | --- | --- |
| ext4 with a journal | no `nobarrier` | `ext4_sync_file` flushes if the journal has barriers. `/proc/fs/ext4/*/options` also lists an option from the superblock, which `/proc/mounts` omits. |
| ext4 without one | also, each of 32 syncs of the clean directory must raise a flush counter | Older kernels return from `ext4_fsync_nojournal` before the flush unless the inode is dirty. Distributions backport, so a version decides nothing. |
| XFS | accepted | `xfs_file_fsync` flushes unconditionally. |
| a write-through device | needs no flush | Unless the driver's `cache_type` or `queue/fua` shows a cache: writing to `write_cache` changes only the kernel's view, and drops the flushes. A virtual one, such as zram, is memory. |
| device-mapper, RAID | every lower device must pass, and none may need a flush that the upper one drops | Such a device counts no flushes itself. |
| a loop device | must take flushes, and its file's directory must pass | Its flush is an fsync of that file. |
| tmpfs, an overlay, others | refused | An overlay can be `volatile`, and a container cannot see its upper directory. |

**What failed.** The first probe overwrote a file of its own, so a host with a full disk refused to start.

**Considered.** Counting flushes alone, for every file system. Other writers' flushes can pass it, a write-through device has none to count, and it passes a loop device on tmpfs.

**Ran** on Linux 7.3, with loop devices. Accepted: ext4 with and without a journal, with `data=journal`, and XFS. Refused: `barrier=0`, the same from `tune2fs`, tmpfs, an image on tmpfs, an overlay, and a `write_cache` set to write through.
That kernel has no device-mapper, so stacked devices, SCSI and partitions ran only against a faked sysfs, in `SyncDurabilityTest`. No power failure was run.

**Cost.** Btrfs, ZFS and NFS need `assume_durable_syncs`, although they can be durable. The key holds for the whole inventory.
