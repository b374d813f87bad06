# A host with an old placement founded other groups after a format

Found by an independent reviewer (a model) from reading, and then by an independent tester (a model) on real hosts: `reproductions/operator/old-bundles-diverge-after-format`.

**Symptom.** Some hosts had missed a move or an added group, and then the whole cell was formatted. `status` showed `diverged` at the first entry of an empty cell.
If the old files were the majority, the moved group was paused, and `restore` timed out.

**Cause.** Each replica took its new shard's groups from its host's placement, and not from the log.

**Fix.** Under the revised rules, the groups before the first entry are equal for all versions of the placement.

| cell | its shards begin with |
| --- | --- |
| one shard | the groups without an assignment. No group can move, and an added one begins with its `PLACEMENT` record, as it did the first time. |
| several shards | no group. The first `PLACEMENT` record, now also one of version 1, founds those that it routes to the shard. |
| upgraded | the groups of its checkpoint. |

A shard awaits its founders if its checkpoint has neither a placement nor a group. Replicas offer their placement as a link opens.
`restore` and `backup` ask a group that never moved for the cells' markers, since a moved one may be paused.

**The first fix was not enough.** Each shard voted for its first record once all 6 peers had offered, or after 2 s. If a newer placement arrived between two shards' decisions, both served the moved group, and one's confirmed writes were lost.

**Second fix: the cell log orders the first placement.**

1. A member votes for its placement's version and the digest of its moves. The first value with a quorum in any one shard is the cell's, and never changes. The wormhole sends it to every incarnation.
2. No shard votes for its first record before it has that value, and a placement that is at least as new. At least 2 correct hosts have one, and pass it to their other replicas.
3. The record's subject says which moves are the cell's first placement's. It founds the groups with those, and those that never moved. So a replay needs nothing from outside the shard's log.
4. A member votes once all peers have offered. Without one, it waits for 2 s and for a client: an earlier decision gains nothing, and makes a late host's placement lose.

The wormhole gains one field, and about 80 lines. The vote travels in the member's report, so it has that report's budget, and counts for its own slot alone. Rule 3 also replaces the note of a [truncation before the first record](truncation-founds-moved-group.md).

| considered | why not |
| --- | --- |
| The cell log holds the placement's digest, and each shard commits exactly that placement. | A host keeps only its newest placement, so a late shard might never get the bytes. |
| A new entry in every shard's log. | Checkpoints, truncations and the history's hash would all have to know it. A value that never changes needs no position. |
| One register for each group. | It needs no reasoning about versions, but puts groups into the wormhole. |

**Cost.** A new shard of several has one more record and checkpoint. While a host is absent, the first client waits for the founding. If a client has made the cell begin before the only host with the newest placement started,
the moved groups are then paused, with the alarm `group_paused`, until a restore or a repeat of `group move`, which keeps their writes. That is the price of beginning while a host is down.
Rule 3 assumes that the hosts' placements descend from each other. Two that a restored `fleet` has signed apart, of which the higher version lacks a move, are not told from a repeated move.

The designs below were tried or considered before the second fix.

**Why no rule for one shard fixes it.** Shards share no log, so each decides from the placement that reaches it. Version 1 must found a group in its first shard, or no cell could begin while a host is down.
No later version may then found it in another shard, since that cannot tell whether the first has begun with version 1. So the only safe rule is that a moved group begins paused after every format.

| design | outcome |
| --- | --- |
| That rule: the first record founds no group with an assignment. | Built. The test of two serving shards passes, and 6 others fail, one of them without any old file. Each format of a cell with a moved group would leave it `unavailable`, to prevent a loss that needs old bundles, a late host and clients that run against the manual. Not kept. |
| All shards begin with the placement of the first shard, which each host relays from its own replica. | On paper. With 2 hostile members in the first shard and 2 in another, that one has 3 correct votes, so a new cell may never begin. A timeout brings the race back. |
| A member founds a moved group only if its host was formatted with that move. | On paper. Two quorums share one host, so it holds only without hostile members, and it needs another file on each host. |
| Members read the first shard as its clients, or the cell log orders the first placement. | Safe and live. The first needs a client inside the replica. The second is the fix above. |
| `format` binds the placement's assignments to the cell, and only hosts with equal ones start it. | On paper. It changes the wormhole's identity of a cell, and 3 current and 4 old hosts, which now begin correctly, would never start. A replacement host is not formatted, so it could still bring a newer placement between two shards' decisions. |
| `start` withholds a newer placement from its replicas until all of them have a first one. | On paper. The late host's own replicas read it from their configuration and offer it to their peers. Withholding it from those too makes the oldest placement win, which pauses each moved group. |

**What failed.** The first version voted at once. With 6 old hosts in the simulator, one shard began with the old placement and the other with the new one.

| considered | why not |
| --- | --- |
| Found the groups of the first placement. | A later placement does not tell them, and each moved group would begin paused. |
| Let a group begin empty in the target of a complete move. | A shard cannot tell a format from disks that were restored to before the move. There the source has the only rows. |

**Tests.** `LatePlacementScenarioTest`, `FirstPlacementTest`, `MoveRecoveryScenarioTest.replicasAgreeAfterFormatIfHostsHaveMissedAMove`, with 0 to 6 old hosts, and `replicasAgreeAfterFormatIfHostsHaveMissedAnAddition`. `repeatKeepsWritesFromBeforeALateHostBringsTheMove`. `RosterMarkersTest.selectsAGroupThatIsNotMoving`.
`DeliveryTest` scripts a log without a placement record, so only its test of redirection keeps the second shard.
