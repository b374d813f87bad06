# Without `--digest`, `restore` accepts a forged backup

**Open.** No fix has been tried. It was found by reading (by a model).

**Cause.** A backup's index ends with its own digest, which a forger can compute. Nothing signs it, since a restore must work after the loss of every key.
A forged backup can plant data, and undo the revocations that only it holds. It can [no longer stop a shard](kh4-forged-backup-stops-shard.md).

**Fix to try.** Sign the index with the administrator's key, and require `--digest` only if the deployment cannot verify that signature.

**Test.** `BackupDirectoryTest.refusesAnIndexThatNoBackupWrote` is expected to fail.
