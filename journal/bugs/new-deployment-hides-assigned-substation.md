# A restore with new keys hid the points and tags of an assigned substation

**Found by** an independent tester (a model): `reproductions/operator/new-deployment-hides-assigned-substation`.

**How it showed.** A substation had been given a group, and the inventory had later grown to include its number. In a new deployment, `client add --groups` refused it, and `restore` exited with 0.
Clients then found none of its points, and a command to its tagged breaker was accepted. So it was for any assignment that the operator forgot.

**Cause.** The new `init` had provisioned the substation in its default group, and that roster entry counted as data. A backup holds no placement, and `restore` did not compare the groups of its substations.

**Fix.** `restore` reads each snapshot's roster. It refuses, before any change, if the deployment has a substation in another group, and lists the missing commands. A revoked substation counts if it has written rows, or [has tags](restore-hides-tags-of-revoked-substation.md).
`client add --groups` accepts a substation whose default group is empty, and revokes it there. It asks whether the group would accept a restore, before the revocation and after it.

**Rejected.** Publishing the assignments from `restore`: a copied bundle cannot sign a placement, and the substations that `init` has provisioned need new bundles anyway.

**Cost.** The assignments must precede the restore. One scan of each roster.

**Tests.** The script, and `BackupIT`. `GrowthIT` had assigned its substation after the restore, and expected the refusal of one in an empty group. It now assigns before, and writes first.
