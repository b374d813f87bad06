# `restore` accepted a backup that a retired authority key vouched for

**Found by** an independent tester (a model), in [a fix](forged-backup-plants-data.md).

**How it showed.** After an authority rotation, the holder of the old key issued an administrator's credential of the present generation, and signed a backup. `restore` planted its data.

**Cause.** `--finish` writes the administrator's bundle before it retires the old key, so that bundle still accepts it. The generation is the issuer's choice.

**Fix.** The signer's generation must be below the first one of every later authority key. After `--finish`, no such generation reaches that of the restoring bundle.

**Rejected.** Writing the bundle again after the retirement would miss an interrupted command, and the directories of earlier rotations.

**Cost.** None.

**Tests.** `BackupDirectoryTest.refusesALaterGenerationFromAReplacedAuthorityKey`, and `reproductions/operator/retired-authority-signs-backup`.
