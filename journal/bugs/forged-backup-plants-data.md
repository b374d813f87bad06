# Without `--digest`, `restore` accepted a forged backup

**Found by** reading (by a model).

**How it showed.** An index that no `backup` had written passed `restore`. It could plant data, and undo the revocations that only the backup holds.

**Cause.** The index ends with its own digest, which a forger can compute. Nothing signed it, since a restore must work after the loss of every key.

**Fix.** `backup` signs the digest with the administrator's key, in the file `signature-DIGEST`. `restore` needs that signature, `--digest` or `--accept-unverified`.
The signer must be an administrator under an authority key that is not retired, and of a generation that the restoring bundle has not replaced.
A backup of some groups signs the merged index only if the earlier one had a valid signature; otherwise it would certify a forgery of the other groups.

| rejected | why |
| --- | --- |
| Always require `--digest` | It breaks every documented restore into the same deployment, where a signature breaks none. |
| A signature inside the index | A new version of the index, and another digest. A file that is named by the digest also needs no atomic replacement of two files. |
| Verify with the restoring bundle's own key | Each copy of `fleet` from before its first online command issues itself another administrator's key. |

**Cost.** A restore needs the digest with new keys, after an authority rotation, and for a backup of 0.4.0. A signature does not show that a backup is the newest.
With the same keys the hosts' rosters still hold the later revocations.

**Tests.** `BackupDirectoryTest.refusesAnIndexThatNoBackupWrote` and the five tests after it, `BackupIT`, and `ReleasedDataIT.gridBackupRestores`.
The first used to expect the refusal from `readIndex`, which has no key. It now calls `Restore.checkSignature` on the same forgery.
