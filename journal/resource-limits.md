# Bounding a hostile replica's ports, memory and disk

**Problem.** The sandbox limited private memory per process, and disk space not at all. Replicas of all groups
share a host, so exhausting either is a fault in every group.

## Ports

| option | result |
| --- | --- |
| a network namespace for each replica | needs routing or a proxy on every message's path |
| Landlock, or a BPF hook on `bind` | needs native code, and Landlock Linux 6.7 |
| passing a listening socket to each incarnation | a predecessor can lock a filter onto it |
| finding and killing the holder | a socket that is bound and does not listen is missing from `/proc/net/tcp` |
| a reservation with `SO_REUSEPORT` | chosen: the kernel shares such a port only among sockets of one user |

The launcher gives its socket to the replica's user with `chown` on `/proc/self/fd`. It never listens, so it gets no
connection, and no replica ever holds it. With `SO_REUSEADDR` left on, any user could bind beside it.

## Disk space

| option | result |
| --- | --- |
| `RLIMIT_FSIZE` | bounds one file, not their sum |
| polling the directory, descriptors and mappings | chosen, since it needs no set-up; `fallocate` can still fill a disk between two polls |
| a loop device for each replica | a second journal under every sync; not tried |
| user quotas | exact, but they need a mount option and a kernel with a quota format, so they are an addition |

Quotas had one flaw. A successor has its predecessor's user ID, and the old directory stays until the successor has
joined. A predecessor that used up the quota would thus keep every successor out. The sandbox now gives the old
directory to root.

The test machines' kernel has no quota format, so `IsolationTest` checks only that change of owner. The quota itself
was checked once, with `sandbox.sh` around shell commands, on XFS under an emulated Linux 6.1 with limits of
20 MiB and 100 inodes. The hostile user stopped at both, and a neighbour still wrote 15 MiB. The successor could write
only with the change of owner.

## Memory

`RLIMIT_DATA` ignores shared mappings, `memfd` and System V segments, and applies to each of 256 processes. A memory
control group bounds the sum, but it counts cached pages, so a limit that leaves a 4 GiB state cached is 9 GiB. The
launcher therefore also measures what cannot be reclaimed, and kills at `replica_memory_mib`.

In version 2 the controller needs domain groups, and a parent without processes. The launcher moves itself to a child
if it is alone in its group, and otherwise keeps threaded groups for the CPU only. The test machines bind all
controllers to version 1, so the version 2 path has not run on a real kernel.

**Wrong guess: a replica cannot lower its `oom_score_adj`.** The kernel sets that floor only if the writer has
`CAP_SYS_RESOURCE`, which the test machines' root lacks. A new probe lowered it from 500 to 0, the wormhole's
value. The sandbox's `/proc` is now read-only.

## Disk bandwidth

| option | result |
| --- | --- |
| proportional weights | need BFQ or a calibrated `io.cost`, which are settings of the whole machine |
| a fixed limit | must be above a joiner's 1,250 MB/s, which protects nothing |
| throttling while a probe's sync exceeds 40 ms | 7 attackers on one disk still wrote 2 GB/s; p50 37 ms, p99 90 ms, maximum 197 ms in a cell of 4 groups |
| the same at 10 ms, after a burst allowance | chosen: p99 76 and 51 ms, maximum 173 and 64 ms, in two runs on a busy machine. Syncs settle near 5 ms, against 0.4 ms without the attack. A group that loaded and transferred 1.5 GiB was not seen throttled. |

A throttle delays all of a replica's writes, those of its batch log too, and all members checkpoint at once. The
allowance of 512 MiB keeps an ordinary checkpoint from ever being throttled.

## Leaked control groups

Benchmark runs left thousands of empty CPU groups. `gridcast start` and `bench host` never removed them, removal
was not retried while killed threads were exiting, and a killed launcher cannot remove any. A host now removes its
own when it closes. Their names carry the launcher's process ID, so the next start removes those of dead launchers.
Emptiness would be the wrong test, since a live host's group is empty during each rebuild.

## Rules in detail

A group's state can exceed `state_mib` by its clients' [replies, outboxes and reserves](../docs/reference/limits.md#state). A shard's size is the
third largest that the slots report, so 2 hostile members cannot raise their limit.

A directory above the limits is erased before the successor has joined, so that the successor has space. It may hold the last
copy of a commit, so the host first waits until 4 other members have stored a [checkpoint](../docs/concepts/protocol.md#checkpoints) that includes the
replica's removal. They take one at once. While they cannot, the directory stays, and supplies the successor.

Disk bandwidth is limited only when another replica needs it. Each replica always gets G × 32 MiB/s and G × 2,000
operations a second in each direction, plus a burst of 16 s of that. A joiner always gets `link_mbit_s` for writing,
and its sources for reading. Beyond that, the `io` controller throttles a replica while a sync takes over 10 ms and a
lighter replica uses the disk. Where throttling is unavailable or has no effect, the host kills a replica whose
traffic keeps syncs above 100 ms for 20 measurements in a row.

## Measuring 100,000 files

A profile of a host with 8 shards of 13,000 files showed 0.3 cores for measuring their space each second. Above 10,000 files, a poll now measures a fifth of the shards,
unless 1 GiB of the disk was used since the last complete scan, or under 2 GiB are free. So a replica that fills the disk is found as early as before, and one with too many files within 5 s.
The gain follows from that count, and was not measured. Skipping sealed files would save more, but needs a cache by inode number, which a replica can make stale.
