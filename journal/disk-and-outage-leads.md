# Leads on disks and outages

These came from reading the code, or from the simulator. Each was tried, unless it says otherwise.

| lead | result |
| --- | --- |
| A last write that is destroyed whole on enough hosts drops a commit. | Reproduced with 4 hosts, and fixed by the [stored position](bugs/restore-recent-cell-log.md). |
| A stop by SIGKILL writes no watermark. | True, and harmless with the stored position. |
| Hours of full disks throttle a group, and its rejoining takes minutes. | Reproduced: after 5.5 minutes of futile starts, a throttled group was not back within 6 s. Such a group's replica now waits for space. `OutageTest.throttledGroupRejoinsWithinSecondsAfterFullDisks`. |
| An erasure needs a `mkdir`, which a full disk refuses. | Reproduced and [fixed](bugs/returning-host-fills-disk.md). An erasure that fails for another reason is [repeated with the next one](bugs/wormhole-accumulates-resources.md). |
| `data_missing` vanishes after a join timeout. | Reproduced. A joiner that timed out now counts as blocked for the first 15 s of its next attempt. `OutageTest.blockedJoinerStaysBlockedThroughItsTimeout`. |
| A rebuild erases a misplaced `group-G` directory. | Not reproduced. The directories of 2 groups were exchanged on all hosts for 9 rebuild intervals. Both raised `data_missing` throughout, and had every value after the exchange was undone. A group without 4 members starts no rebuild. |
| `image_refused` shows only on its own host. | True, and unchanged. The others raise `overdue` with `lastStop=IMAGE_REFUSED`. |
| The control network's unit fails if its interface comes late. | From reading. It now waits for the interface. It was not run under systemd. |
| `start` does not check the socket buffer limit. | The default limit [suffices now](bugs/dead-hosts-fill-control-socket.md). |
| A restore keeps an earlier incarnation's files until it is complete, so a replica that returns after a merge of all runs needs room for both states. | True by reading, and kept: until then an old file may be the last copy, or the source of a fallback. The old files are at most what the replica held before, and a rebuild needs the same room. Not run on a full disk. |
| One small run of an idle group keeps its whole pack. | True by reading, and bounded: 4 MiB for each of its small runs and its manifest, until its next merge. Rewriting packs would add syncs to idle groups. The manual's table lists it. |
| A hostile predecessor restarts its successor, postpones a report, or leaves junk. | Read again, and not run. Each [remainder](bugs/predecessor-delays-successor.md) delays only the hostile slot's own rebuild, and ends with the predecessor at its exposure bound. |
| A hostile peer makes a member read a bad sector again. | Reproduced and [fixed](bugs/fetches-repeat-bad-sector-read.md). |
| A shard waits 30 s after its disk had no inodes. | Reproduced and [fixed](bugs/free-inodes-are-noticed-late.md). |
| An unreadable inode of a replica's directory bypasses `WipeDeferral`. | Reproduced in a unit test, and [fixed](bugs/unreadable-directory-counts-as-absent.md). |
| A paused joiner stays for its whole pause of 35 s, not for 6 s. | Measured by the tester, and unchanged. It is a [cost of the joiner's queue](bugs/successor-falls-behind-at-its-start.md). |
| A joiner that resumed after 35 s exited with `LogUnavailableException`, which counted as `CRASHED` and not as `FELL_BEHIND`. | Seen once by the tester, and not tried again. It breaks no promise: both causes restart the replica with its directory, and the manual counts exits. By reading, the replica exits when it cannot fetch a batch below the older checkpoint, and the wormhole sees only the exit. A suspect needs 3 crashes, each within 60 s of the last. A cause that the replica reports would let a hostile one evade that count. |
| A watermark whose inode stays unreadable is never written again, and raises no alarm. | True by reading. Not tried, and unchanged: its deletion fails too, and an alarm needs a new field in the status. Each start logs `cannot read file`, and [counts the host's log as incomplete](bugs/unreadable-watermark-hides-restore.md), so 4 such hosts make a cold start wait for the operator. That breaks no promise: an unaided start is promised for at most 2 bad disks, and no listed alarm is for this cause. |
| A rebuild took 35 s beside members that withhold state. | Reproduced in the simulator with slower links, and [fixed](bugs/slow-sources-stall-successor.md). |
| Seeds 16176 and 35379 fail the check of an epoch's time. | The checker was wrong; see below. |

## Transient read errors

Each handler of an I/O error in the modules `storage`, `replica`, `wormhole` and `host` was listed, and those that read stored data were read.

| where an error counts as absence | result |
| --- | --- |
| a pack, before its deletion | Reproduced and [fixed](bugs/unreadable-pack-is-deleted.md). |
| the batch log's reads, scan, compaction and listing; state files and packs in a restore | Reproduced and [fixed](bugs/failed-read-is-never-repeated.md). |
| a state file, while it is served or scrubbed | Ruled out: the error is not taken for absence, and ends the replica. |
| the directory that a rebuild replaced | True by reading, and unchanged. Nothing is written there, but it is searched once for each missing batch or file, until the next start. It may be hostile, and a repeated search could then withhold `data_missing` for ever. |
| a replica's file whose inode is unreadable | True by reading. It counts as absent until the next start, except a segment whose name is needed. |
| a block of the cell log | On 4 hosts at one restart, it was reproduced and [fixed](bugs/transient-read-error-blocks-cold-start.md). On fewer, the host counts as a lost disk, and writes the block again. |
| `replicas/watermark` | Reproduced and [fixed](bugs/unreadable-watermark-hides-restore.md). |

## A rebuild beside members that withhold state

[One run](time-breakdown.md) had a reactive rebuild of 35 s, within its deadline. In the simulator, a slot was rebuilt with and without 2 members with `slow_state`, for 2 seeds each:

| load, and the joiner's added delay | the predecessor | without attackers, s | with them, s |
| --- | --- | --- | --- |
| 1,000 messages/s, 20 ms | leaves first | 0.5, 0.6 | 0.6, 0.55 |
| the same | keeps running | 0.55, 1.15 | 0.8, 1.2 |
| 3,000 messages/s, 50 ms | keeps running | 1.5, 7.0 | over 8, over 8 |

So the attack lengthens a rebuild whose successor is already near its lag limit of 100 ms. By reading, a third of its fetches go to an attacker first, and wait for a retry whose delay grows with the
mean of those waits. The predecessor serves meanwhile. That does not explain the real run, whose links were fast. Longer runs showed that the last row did not end, and a successor now [avoids a slow source](bugs/slow-sources-stall-successor.md) for a second.

A joiner with [fast links](bugs/rebuilds-miss-two-test-limits.md) also reconnects for each compaction output, and a source grants new links one lease a second. That may be a cause, but was not shown.

## Seeds 16176 and 35379

Both reported an epoch that began behind the true time, by 3.478 s and by 300.2 s. In both, all machines were suspended
between the first view's timestamp and its delivery, for 3.477 s and 300.1 s. No host that had applied the view knew the agreed time
yet, so the checker compared the old timestamp with the present. The coordinator's clock was right: 0.5 ms ahead in one, and 4 ms
behind its wall clock in the other.

The checker now samples each coordinator's clock at its election, and uses that in this case. Its limits are unchanged.
New faults have since changed what each seed does. On the old code with this change and the [first pin's fallback](bugs/d3-first-pin-has-no-fallback.md)
alone, these two seeds pass, and so do 29340 and 59197.

## A log disk of its own

Each sync of the cell log also waits for `replicas/watermark`. That is true by construction, and was not measured. It is the
[recorded cost](bugs/restore-recent-cell-log.md) of detecting a restored log, and stays: the position must be durable before the
acknowledgement, and outside the directory that is restored. A host whose replicas' disk hangs could not vote for a batch either, and 3 such
hosts delay no commit. The manual now says so.

## The testers' scripts on real cells

The original script of each of these bugs ran once at `d73b0c21`, on 7 real hosts of one loaded machine, and passed:
`replayed-orders-delete-moved-group`, `forged-request-applies-after-move`, `forged-request-applies-after-restore`, `queued-read-alters-sealed-file`, `sealing-moves-writer-out-of-quota`,
`client-excludes-correct-member`, `deleted-directory-ends-replicas`, `deleted-files-end-replicas`, `unreadable-batch-block-ends-replica` and `kh5-slow-log-disk-stays-behind`.
The third needed `restore --accept-unverified`, since its backup is of another deployment. The fourth ends at the refusal of `io_setup`, so only `SealTest` covers the pinned page.
`deleted-records-keep-disk-space` was not run again.
