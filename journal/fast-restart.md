# Starts that do not hash the state first

**Problem.** Every incarnation hashed all its files before it joined: 31 s for one shard of 49 GiB on a disk of 1.7 GB/s, and by calculation 176 s for a host. A power failure was an outage of that length.

| option | a restart | a rebuild | cost |
| --- | --- | --- | --- |
| The host hashes each file when it seals it | The files since the last rebuild are unsealed, and a replica can change them. | seconds | More code that runs as root, and Perl's base package has no SHA-256. Bit rot waits for the scan. |
| **The replica hashes after it has joined** | seconds | unchanged | Damage is found later, and costs one more exit. |

Each read was already checked against a committed digest, so no answer depends on the first pass. A restart reads each large file's digest list and index, joins, and then hashes one file at a time.
A piece that it serves before that is hashed, so a correct source never appears to lie.

## Durability

`model/deferred_verification.pml` shows that the file survives if a faulty slot counts until its verification ends, and that it is lost if the slot counts only until its admission. The manual states the former.
An unverified member may vote for checkpoints: it has written or verified every file that is new since its restore, and the older ones got their 4 copies when they first committed. It must vote, or all members would stop at their window of checkpoints after a power failure.

A successor still verifies first. It would otherwise let a hostile predecessor crash a correct member after the swap, at a time of its choice. [Hashing by the host](hashed-files.md) later limited that to the new files.

The file `verified` selects the fast start. A replica deletes it when it meets damage, so the next incarnation repairs before it joins. Deleting it at each start instead would need no such hook, but a second power failure within minutes would then cost the full time.

## Slow disks

| change | before | after |
| --- | --- | --- |
| Sealing 3,700 new files with syncs delayed by 5 ms: 16 processes sync at once | 1,547 linked in 9.1 s | all in 1.8 s |
| The same files at the next rebuild: an attribute that only root can set marks them as synced | as above | all in 0.24 s, with no sync |
| Verifying with reads of 5 ms, calculated: 4 to 12 tasks, while more do not lengthen a read | 340 MB/s | 1 GB/s |
| The scan of 12 groups of 4 GiB, calculated | 19 MiB/s | 1.2 MiB/s |

The sealing was timed once, on a busy machine, with `strace` adding the delay.

**Wrong guess.** The scan starts again with each incarnation and never reached 60% of the files, so it seemed to need a stored cursor. But every incarnation hashes all files, before or after it joins. That ended with [hashing by the host](hashed-files.md).
