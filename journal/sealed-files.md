# Reusing a predecessor's files in the sandbox

## Problem

With the [LSM store](lsm-store.md), rebuilds would be most of a host's writes: 17.7 TB a day for 60 states of 4 GB, against about 3 for the updates.
`seal.pl` could link a predecessor's files, but had run only alone. Joining it to the sandbox, the eraser and the resource monitor showed these faults, all by reading.

| fault | change | test |
| --- | --- | --- |
| The monitor ignores root's unlinked files, such as an upgraded JDK. A predecessor could keep a writable descriptor, let its file be sealed, unlink it, and fill the disk uncounted. | A sealed file keeps its group, and only files of root's user and group are ignored. | `SealTest` |
| The eraser truncates a file's last link. If the successor had deleted its own link, that broke a lease, and killed a correct successor. | A lease counts only while the successor's name refers to its file. | `SealTest` |
| A broken lease unlinked the file. An operator's `touch` on every host would have deleted all copies. | The successor is only killed. Its next start copies a file that still has a writer. | `SealTest` |
| `chown -R` at a restart gave sealed files back. | It skips root's read-only files under any name, since a replica can rename them, and those between `chown` and `chmod`. | `FileTamperingTest`, without the rename |
| One sync of a huge file could outlast the timeout, and each file's sync followed its own `chown`. | No file above 65 MiB is sealed. All owners change before the first sync. | none |

## Limits

The disk limit stays at 3 times the state and 2 GiB. It was 3 checkpoints with no node in common, and is now a manifest of up to 1.8 times the state and the output of a full merge.
A hostile predecessor can leave junk with valid names, which a successor deletes only after its restore. Linking all that a correct predecessor can
hold would need a limit of nearly 4 times the state. So 1.2 times are linked, and a state of large values near `state_mib` fetches the rest.
On paper, a joiner with all that junk, such a state and a full merge during its restore can still exceed the limit. That was not run.

## Real runs

One run each, with 7 hosts on one machine of 32 cores. The shared machine had a load average of 50 to 130.

| case | machine | result |
| --- | --- | --- |
| `live-4gb.toml` | quiet | **No result.** Loading took 637 s against the tree's 429 s on another commit, so a timeout of 880 s ended the run before its summary. The cause of the slower load was not profiled. |
| the same with 200 MiB, for 50 s | shared, load average about 25 | 0 of 26,654 late, p99 107 ms against the expected 30; 3 rebuilds of at most 3.05 s; both attacks took effect |
| 83 scattered messages/s on 1 million rows | shared | 5,274 bytes written for a message |
| a rebuild of 1.1 GB at 2,500 scattered messages/s | shared | 4.7 s. With hot rows 4.9 s, and that successor wrote 11 MB. |
| 7 rebuilds of 1.1 GB at 83 messages/s | quiet | 2.1 to 2.3 s; the one sampled successor wrote 4 MB |
| 5 s of 8,300 scattered messages/s on 1.1 GB | shared | failed: commands took up to 785 ms, and 368 ms in the control on hot rows |
| the same | quiet | commands up to 122 ms. 35,314 of 41,695 other messages were late, and none in the control. |

The five scenarios of full disks, long outages and a forced start passed.

## Wrong guesses

- The first process test found a file with a writable mapping in the successor's directory. The test was wrong: with 7 members an ordered rebuild
  kills the predecessor first, so nothing had a writer. It now removes another member first, and checks that the predecessor did truncate a file.
- The first attacks put the group's number into file names and requests. A replica's store always uses 0.

## Rules in detail

A rebuild would otherwise write the whole state again. But the predecessor may be hostile and still running, and must not change a
file after its successor has hashed it. So before the successor starts, its host **seals** each state file:

1. It takes a read lease. Linux refuses that while any descriptor or mapping can write the file. It then evicts the file from the page cache, which fails for [pinned pages](bugs/queued-read-alters-sealed-file.md).
2. It makes root the owner and the file read-only, so that the predecessor cannot open it for writing again. A file that is not linked after all [goes back](bugs/sealing-moves-writer-out-of-quota.md).
3. It syncs the file, and makes a hard link in the successor's directory.

The successor hashes those files, [unless its host has](hashed-files.md), and inherits nothing but their verified bytes. It copies or fetches each file that was not sealed.
That is each member of a pack, and every file under a `replica_wrapper`, without the sandbox, or on a file system without leases or hard links.
The rebuild deadline and [`plan`](../docs/reference/cli.md#plan) therefore assume no reuse.

The host holds the leases while the successor runs. If any process still opens a sealed file for writing, even as root, Linux blocks it. Meanwhile the host
replaces the successor's link by a copy, and the successor [writes the file again](../docs/tasks/runbooks.md#lost-files). If that takes over 10 s, the host kills the successor, whose next
start hashes its files again. A hostile predecessor can be such a writer only with an `open` that began before step 2.
