# A host with an old placement founded other groups after a format

Found by an independent reviewer (a model) from reading, and then by an independent tester (a model) on real hosts: `experiments/finds/operator/old-bundles-diverge-after-format`.

**Symptom.** Some hosts had missed a move or an added group, and then the whole cell was formatted. `status` showed `diverged` at the first entry of an empty cell.
If the old files were the majority, the moved group was paused, and `restore` timed out.

**Cause.** Each replica took its new shard's groups from its host's placement, and not from the log.

**Fix.** Under the revised rules, the groups before the first entry are equal for all versions of the placement.

| cell | its shards begin with |
| --- | --- |
| one shard | the groups without an assignment. No group can move, and an added one begins with its `PLACEMENT` record, as it did the first time. |
| several shards | no group. The first `PLACEMENT` record, now also one of version 1, founds those that it routes to the shard. |
| upgraded, or with an application version of 0.4.0 | the groups of the host's placement, as before. So those logs replay unchanged. |

A shard awaits its founders if its checkpoint has neither a placement nor a group, so no format has changed. Replicas offer their placement as a link opens, and vote for the first record once all 6 peers have,
or after 2 s. So the newest placement wins, even if one host has it. `restore` and `backup` now ask a group that never moved for the cells' markers, since a moved one may be paused.

**Cost.** A new shard of several has one more record and checkpoint. Its groups begin with that, up to 2 s later if a host is absent, and their first view is the one of that time.

**Still open.** The shards decide separately. If every host with the newest placement is over 2 s late, a shard begins with an older one, and the newer one then pauses the moved groups until a restore or a repeat of `group move`, which keeps their writes.
If it arrives between two shards' decisions, both serve the group until the first has committed it too, and what that one has confirmed since the format is lost. So the manual still says to stop the clients for a format.
`LatePlacementScenarioTest` has an expected failure for each case. Waiting for all 7 hosts would remove both, but then no cell could begin while a host is down.

**Why no rule for one shard fixes it.** Shards share no log, so each decides from the placement that reaches it. Version 1 must found a group in its first shard, or no cell could begin while a host is down.
No later version may then found it in another shard, since that cannot tell whether the first has begun with version 1. So the only safe rule is that a moved group begins paused after every format.

| design | outcome |
| --- | --- |
| That rule: the first record founds no group with an assignment. | Built. The test of two serving shards passes, and 6 others fail, one of them without any old file. Each format of a cell with a moved group would leave it `unavailable`, to prevent a loss that needs old bundles, a late host and clients that run against the manual. Not kept. |
| All shards begin with the placement of the first shard, which each host relays from its own replica. | On paper. With 2 hostile members in the first shard and 2 in another, that one has 3 correct votes, so a new cell may never begin. A timeout brings the race back. |
| A member founds a moved group only if its host was formatted with that move. | On paper. Two quorums share one host, so it holds only without hostile members, and it needs another file on each host. |
| Members read the first shard as its clients, or the cell log orders the first placement. | Safe and live. The first needs a client inside the replica, and the second a new entry in the wormhole. |
| `format` binds the placement's assignments to the cell, and only hosts with equal ones start it. | On paper. It changes the wormhole's identity of a cell, and 3 current and 4 old hosts, which now begin correctly, would never start. A replacement host is not formatted, so it could still bring a newer placement between two shards' decisions. |
| `start` withholds a newer placement from its replicas until all of them have a first one. | On paper. The late host's own replicas read it from their configuration and offer it to their peers. Withholding it from those too makes the oldest placement win, which pauses each moved group. |

**What failed.** The first version voted at once. With 6 old hosts in the simulator, one shard began with the old placement and the other with the new one.

| considered | why not |
| --- | --- |
| Found the groups of the first placement. | A later placement does not tell them, and each moved group would begin paused. |
| Let a group begin empty in the target of a complete move. | A shard cannot tell a format from disks that were restored to before the move. There the source has the only rows. |

**Tests.** `MoveRecoveryScenarioTest.replicasAgreeAfterFormatIfHostsHaveMissedAMove`, with 0 to 6 old hosts, and `replicasAgreeAfterFormatIfHostsHaveMissedAnAddition`. `repeatKeepsWritesFromBeforeALateHostBringsTheMove`. `RosterMarkersTest.selectsAGroupThatIsNotMoving`.
`DeliveryTest` scripts a log without a placement record, so only its test of redirection keeps the second shard.
