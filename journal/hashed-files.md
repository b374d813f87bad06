# The host hashes each sealed file once

**Problem.** A successor hashed its whole shard: 81 and 91 s for 49 GiB with reads of 5 ms, against an aim of 10 s. With 5 shards, a host's disk then did little else. A restart read the same bytes after it had joined.

| option | result |
| --- | --- |
| The successor joins first, as a restart does | The disk still reads every shard at every rebuild, and a hostile predecessor can crash a member. |
| The host records what a successor has verified | A joiner can be hostile too, and its lie would last as long as the file. |
| The host hashes before it starts the successor | The launch then waits for an amount that the predecessor chooses. |
| **The host hashes after the rebuild, in the background** | Chosen. A new file is read twice, by its first successor and by the host, and then only by the scrub. |

`hash.pl` compares a sealed file's blocks with the digest list at its end, and the replica compares that list with the committed digest. So the mark needs no name, and a predecessor gains nothing by renaming a file.
Perl's `Digest::SHA` is slower than Java's, but a shard writes about 2.5 MB/s, and no JVM runs as root. Without that module every replica hashes all files, as before.

## What voids a mark

The mark is an attribute that only root can set, with the file's size, its modification time and the machine's id.

| event | defence | variant of `model/deferred_verification.pml` that fails without it |
| --- | --- | --- |
| A predecessor leaves a wrong file | The host hashes it, under a lease, after evicting its pages. | `MARK_WITHOUT_HASHING` |
| A late writer changes a sealed file | The time changes. A file that returns to its owner, who can set the time, loses the mark at its next sealing. | `MARK_SURVIVES_WRITE` |
| Root forges marks, and the reinstallation keeps the disk | The machine's id changes. If an image fixes that id, the slot counts as faulty until a day's scrub has passed. | `MARK_SURVIVES_REINSTALLATION` |
| The disk damages a marked file | The slot counts as a damaged disk until a read or the scrub finds that. | `ROT_ENDS_AT_ADMISSION` |
| Each successor meets that damage in its replay, and exits | Only the first successor of a predecessor that met no damage relies on marks. | `EVERY_SUCCESSOR_USES_MARKS` |

The price is the fourth row: damage by the disk stayed unnoticed for one rebuild period, and now for up to a day. The scrub therefore has to outlive incarnations. It has no cursor, which a hostile predecessor could hold back:
the boot clock numbers its shares, and a file's digest assigns its pieces to them. A host that is down, or reboots, skips shares until the next day.

## What failed

- **A fixed modification time as the mark**, which a replica could read without a list. A predecessor can set it just before the change of owner, and the replica's own watcher reports any change of that time as an overwrite.
- **A list that the replica finds by its name.** Under a `replica_wrapper` nothing replaces it, so a hostile incarnation could excuse its own restart from hashing. The launch now names the list.
