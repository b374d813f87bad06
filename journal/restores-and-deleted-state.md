# A restore of every host, and a deleted state directory

Both faults were found by hand, on 7 `gridcast start` hosts of one machine.

## A restore of every host

All 7 hosts were restored from copies of `state`. They started by themselves, under the same history id. A cursor
that was saved after 5 alarms skipped the first 5 of 8 new ones, and a running `watch` printed nothing.

No host can detect this, because its disk is what an ordinary restart would find. Only a client has seen later data.

| option | outcome |
| --- | --- |
| A new history id at every cold start | Rejected: each power failure would invalidate every cursor. |
| The cell log records its files' inodes | Rejected: a block snapshot keeps them, and a move to another disk changes them. |
| The client compares what it has seen | Chosen. It adds one event for each resume, and no message otherwise. |

A cursor holds the timestamp of its last event. The client reads that event again when it resumes, and after it has
lost all its links. A later timestamp shows that the number was reused. A lease whose view precedes or contradicts
the view at its nonce's creation also shows a restore.

The checks miss an event that the stream no longer retains, if the view number has also overtaken the client's.
A claim that a listener submits after the detection, for a command from before it, still carries a valid history id.

## A deleted state directory

`rm -rf state/*` on all running hosts lost all data, although deleting every file in it lost none. The directory
held the sandbox's mount point. Linux detaches the mounts of other namespaces when their mount point is removed, so
each replica lost `/proc` and exited with the last descriptor of its files.

Restoring the configuration and the admin socket brought the alarm back, but not the data. With the mount point
outside `state` as well, the hosts rebuilt all 7 slots within 47 s, under 100 writes a second.

## Old cell logs beside new replica data

With only `state/wormhole` restored on all 7 hosts, the cell started, and the replicas discarded their newer data.

| option | outcome |
| --- | --- |
| A replica reports that its data is ahead | Rejected: replicas are untrusted, and it is running, and overwriting, by then. |
| A host whose log is behind its replicas counts as a lost disk | Rejected: 2 lost disks and 1 rolled back, which the promise covers, would need a forced start. |
| Probes carry a watermark, which the starting log must cover | Chosen. It blocks only where a commit is really missing. |

The wormhole writes the watermark beside the replicas' directories, off the commit path. That leaves the last 0.2 s before a crash uncovered.

## Rules in detail

After a restore, the directory that the log assigns to a rebuild may hold the shard's only copy. So if that directory
exists and the shard has fewer than 4 running members, the host does not wipe it yet.

| the slot's member | until the wipe |
| --- | --- |
| is still in the slot | It restarts first, and reads both directories. Its successor starts once it is a member, or the shard has 4. |
| has left | A joiner runs on that directory. It reads both and supplies its peers, but never becomes a member. |

Such a joiner is killed once the shard has 4 members, and the rebuild wipes its directory. If it has synced before that, the rebuild
wipes the other directory instead, and reads this one. A [full disk](../docs/tasks/runbooks.md#a-full-disk) does not end the wait.
