# A substation's former group confirmed a tag that protected nothing

**Found by** an independent tester (a model): `reproductions/operator/reassigned-substation-accepts-void-tag`. [An earlier fix](new-deployment-hides-assigned-substation.md) caused it.

**How it showed.** `client add --groups` took a substation out of its empty default group. A running `serve`, or a console with only that group's cell, then set a tag there. It was confirmed, and the new group accepted a command to that breaker.

**Cause.** The default group kept a revoked entry. A revoked substation can be read and tagged, and clients look for another group only after a refusal.

**Fix.** The command writes a [marker](../roster-markers.md) before the revocation. The grid application refuses a revoked substation with that marker as unknown.
The second check that the group is empty follows both, so no confirmed tag stays behind. If that check fails, the command withdraws the marker.
The rule is in the application's jar, so all replicas take it up at one entry, with the rollout.

**Rejected.** An assignment in the default group's cell, which leaves the running `serve` wrong. A reserved generation, which cannot be withdrawn. A marker for one generation: an older copy of `fleet` may revoke the substation there again.

**Cost.** One roster entry for each such substation, and two roster reads for a call on a revoked one. A provisioned substation with a number from 990,000 on cannot change its group, as in 0.4.0.

**Limits.** An operator's own state machine, and the grid application of 0.4.0, see the substation as revoked in its former group.
If the command is interrupted and the substation is then added to its default group, the marker stays: after a later revocation, that group refuses reads and tags until the next `client add`.

**Tests.** The script, `SubstationMarkersTest` and `BackupIT`.
