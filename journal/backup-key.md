# A read-only key for backups

**Problem.** A scheduled backup needed the administrator's bundle, which can also revoke any client, freeze a group and load any state into an empty one.

**Decision.** `administrator-1` has the read-only flag of a console's credential, so the authority's signature covers it. It may read state and rosters, and send the orders `EXPORT` and `END`.
It is added, rotated, listed and revoked like any client, so it also takes part in a rotation of the authority.

| question | chosen | rejected |
| --- | --- | --- |
| A new `Role`? | No. | It would extend a public enum, and the streams' stored shares for each role. |
| Does `restore` trust its signature? | It signs nothing, so a restore needs `--digest`. | A thief could write through the next restore, and a bundle alone cannot tell whether that key was revoked. |
| The 2 transfers of a group | It replaces only a read-only one. | It could end a move's export while the group is paused. |

**What needed more than the flag.** The authority's roster updates have no session, and so skipped the check of each operation. `isSessionless` now requires `canAdminister`, as do placement offers and a freeze, which takes effect at its commit.

**Left.** It shares the 4 transfer links and their rate, so a stolen key can slow a move or a restore until it is revoked.

**Tests.** `ReadOnlyAdministratorTest`, and `BackupIT` on a real cell.
