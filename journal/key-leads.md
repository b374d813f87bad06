# Leads on keys, rosters and upgrades

Independent testers (models) reported these from reading, or saw them once.

| lead | result |
| --- | --- |
| A console that 0.1.0 revoked and added again keeps its old key in unused groups after a rotation. | Fixed: the upgrade [enters the revocation](bugs/upgrade-omits-revocation-from-roster.md), and a rotation [raises every entry](bugs/list-keeps-rotated-key-valid.md). Not run from 0.1.0. |
| `client rotate` from an older directory makes a read-only console writable. | [Fixed](bugs/read-only-console-becomes-writable.md). |
| `client rotate`, `client list` and `init` from an older directory miss added groups or a new authority key. | [Fixed](bugs/revoke-misses-added-group.md). |
| `group add` publishes a wormhole's key before its host has it. | [Fixed](bugs/repeated-client-add-omits-assignment.md), also for [`group move`](bugs/move-publishes-wormhole-key.md). |
| A revoked administrator's bundle can plant revocations on a host. | [Fixed](bugs/format-after-rotation-loses-revocations.md). |
| `--finish` retires the administrator's key if the clock was behind at step 1. | [Fixed](bugs/finish-locks-out-current-bundle.md). Not run with such a clock. |
| `restore` does not refuse a deployment without the substations' assignments. | The manual was wrong: they can follow the restore, and it now says so. |
| A restore with new keys lowers `getCredentialGeneration`. | No bug in the grid application, from reading: all earlier commands have expired, and `CommandIssuers` compares for equality. The manual now tells applications to do the same. |
| A cursor of 0.1.0 that is unused since the upgrade is refused after a restore. | It has no log index, so `GroupLog.isInherited` cannot tell whether the backup holds its event. Accepting it could skip events. |
| The first restart after `key rotate --cell` counts as a reboot. | Open, confirmed by reading `SyncMarker.getFile`. On 4 hosts at once it expires commands early, and never late. |
| Two rotations of the control key can cut one host off. | Open, confirmed by reading `ActiveKeys.adoptKeys`. It needs a host that missed the end of the first rotation, and lasts until the others have the second key. A fix needs a third key in the wormhole. |
