# A restore with an older `fleet` locked the administrator out

**Found by** an independent tester (a model).

**How it showed.** The hosts were installed from a copy of `fleet` that preceded an authority rotation. The first shard adopted a later backup, whose roster revoked that copy's
administrator. The command failed, the other shard stayed empty, and no bundle could be issued.

**Cause.** A snapshot names only the initial authority key, so the group kept generations that a later key had issued.

**Fix.** While it verifies the files, before the first change, `restore` reads the administrator's entry in each snapshot. It refuses one that revokes its bundle, and names the remedies.

**Rejected.** Resetting the generations, as for new keys: the cell would again accept every bundle that the rotation had replaced, perhaps after a theft.

**Cost.** None.

**Tests.** `BackupDirectoryTest.refusesASnapshotThatWouldRevokeTheAdministrator`, and `reproductions/operator/restore-locks-out-administrator`.
