# Bounding a hostile replica's memory and disk

**Problem.** The sandbox limited private memory per process, and disk space not at all. Replicas of all groups
share a host, so exhausting either is a fault in every group.

## Disk

| option | result |
| --- | --- |
| `RLIMIT_FSIZE` | bounds one file, not their sum |
| polling the directory's size | misses unlinked open files, and `fallocate` fills a disk between two polls |
| a loop device for each replica | a second journal under every sync; not tried |
| user quotas | chosen: each replica already has its own user, so they need no code and cost nothing when off |

Quotas had one flaw. A successor has its predecessor's user ID, and the old directory stays until the successor has
joined. A predecessor that used up the quota would thus keep every successor out. The sandbox now gives the old
directory to root.

The test machines' kernel has no quota format, so `IsolationTest` checks only that change of owner. The quota itself
was checked once, with `sandbox.sh` around shell commands, on XFS under an emulated Linux 6.1 with limits of
20 MiB and 100 inodes. The hostile user stopped at both, and a neighbour still wrote 15 MiB. The successor could write
only with the change of owner.

## Memory

`RLIMIT_DATA` ignores shared mappings, `memfd` and System V segments, and applies to each of 256 processes. Only a
memory control group bounds the sum. It was not built:

- In version 2 the memory controller needs domain groups, and a parent without processes. The CPU groups are
  threaded, so that they work wherever the launcher is started.
- Pages stay charged to the group that first touched them. A joiner starts in the host's shared background group, so that
  group would hold every replica's heap, and could have no useful limit.
- Cached pages count, so the limit must exceed the state, and 12 GiB for each of 60 replicas protects little.

The threat model states the gap.

**Wrong guess: a replica cannot lower its `oom_score_adj`.** The kernel sets that floor only if the writer has
`CAP_SYS_RESOURCE`, which the test machines' root lacks. A new probe lowered it from 500 to 0, the wormhole's
value. The sandbox's `/proc` is now read-only.

## Leaked control groups

Benchmark runs left thousands of empty CPU groups. `gridcast start` and `bench host` never removed them, removal
was not retried while killed threads were exiting, and a killed launcher cannot remove any. A host now removes its
own when it closes. Their names carry the launcher's process ID, so the next start removes those of dead launchers.
Emptiness would be the wrong test, since a live host's group is empty during each rebuild.
