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
| `restore` does not refuse a deployment without the substations' assignments. | [Fixed](bugs/new-deployment-hides-assigned-substation.md). At first only the manual was changed, since they could follow the restore. |
| A restore with new keys lowers `getCredentialGeneration`. | No bug in the grid application, from reading: all earlier commands have expired, and `CommandIssuers` compares for equality. The manual now tells applications to do the same. |
| A cursor of 0.1.0 that is unused since the upgrade is refused after a restore. | It has no log index, so `GroupLog.isInherited` cannot tell whether the backup holds its event. Accepting it could skip events. |
| `client rotate` of a console whose groups have different generations stops its waiting commands. | [Fixed](bugs/rotation-stops-console-commands.md). |
| A rotation that is concurrent with a revocation makes the revoked key's commands valid again. | [Fixed](bugs/rotation-spans-revocation.md). |
| A delayed `client add --groups` undoes an address change. | [Fixed](bugs/delayed-command-undoes-address-change.md) for every command that signs a placement, and [in the rosters](bugs/delayed-rotation-undoes-revocation.md). |
| Two administrators add one new client at the same moment, with different options. | [Fixed](bugs/simultaneous-client-additions.md). |
| After one host's `base_port` has changed, the others cannot start until they have the new `inventory.toml`. | [Fixed](bugs/base-port-change-strands-fleet.md#one-hosts-new-port). |
| A `group add --cell C` that fails after it has marked an empty cell blocks backups with a copied bundle, and the advice does not help. | True, from reading, and not run. The refusal stays, since the command's offer may still commit, so withdrawing the marker could hide a group from a backup. The message now says to repeat `group add`, or to use `--groups`. |
| Partial backups from before and after a restore make one cell count as two, so an old `fleet` retires a live cell's marker. | [Fixed](bugs/restore-keeps-lost-cell.md#one-cell-with-two-histories), with one case left. |
| A stray file such as `._console-0.bundle` in `fleet/clients` is read as a bundle. | [Fixed](bugs/stray-file-is-read-as-bundle.md). |
| A `restore` that is killed midway cannot be repeated. | No bug. `reproductions/operator/killed-restore` killed it 5 times on real hosts, also between two shards, and the repeat restored the rest. `BackupIT` kills it in a transfer. |
| The repeat of a killed `client add --console C --groups G` gives only G. | [Fixed](bugs/killed-add-drops-console-groups.md). |
| `restore` of the same backup exits with 0 in groups that were written since. | True, and intended: `BackupIT` requires it. The repeat of an interrupted restore must pass the groups that it has finished, whose clients may have written. It changes nothing there, and prints `already_restored`. The manual's table implied a refusal, and is corrected. |
| `init` does not create `clients/administrator-0.bundle`, which the manual says to copy. | True. The first command that needs the file creates it, and the manual now says so. |
| The refusal of a new backup by groups of 0.4.0 recommends `--change-application`. | [Fixed](bugs/restore-advises-downgrade.md). |
| A restored cell marker makes a copy of `fleet` from before that cell refuse. | [Fixed](bugs/restore-keeps-lost-cell.md). |
| The first restart after `key rotate --cell` counts as a reboot. | [Fixed](bugs/restart-after-rotation-counts-as-reboot.md). |
| Two rotations of the control key can cut one host off. | [Fixed](bugs/second-control-rotation-cuts-host-off.md). |
| An activation between a backup's checkpoint and the following reply labels the backup with the newer version. | No bug, from reading. An activation can follow any entry, so this is the state of a group that activated directly after the checkpoint. It is restored with the version that was active when `backup` ended. |
| After a restore, a missing checkpoint cannot be recovered while the pinned image lacks the backup's version. | No fix is possible: the recovery applies entries, which needs that version's code. The refusal truncates nothing, and a pin ends it: `RolloutScenarioTest.backupOfADroppedVersionIsRecoveredOnceThePinnedImageKeepsIt`. |
| A hostile replica can withhold its report, and block a truncation until its host is stopped. | No fix is possible: it looks like the only correct holder of the data, cut off. A timeout would [lose that data](log-truncation.md). The command names the host. |
| After an upgrade from 0.1.0, an unused substation with a reissued and moved bundle has its commands refused until its first message. | No fix is possible: 0.1.0 left the same files as for a revoked one, and [the refusal is the safer error](bugs/upgrade-provisions-revoked-substation.md). |
| A `Random` of 0.2.0 inside a `SealedObject` is unreadable. | [Fixed](bugs/serialized-random-of-0.2.0-is-refused.md). |

## What `client add --groups` does to a console's key

The manual promises that `add` revokes the earlier bundle, and that `add --groups` gives a console more groups and keeps its key.

| the request | 0.4.0 | now |
| --- | --- | --- |
| has a group that the console lacks | keeps the key | keeps the key |
| repeats such a request that failed | could replace the key, and lock the console out | keeps the key, and completes it |
| repeats such a request that succeeded | replaced the key, and locked the console out | changes nothing, exits with 2, and says how to replace the key |
| otherwise adds no group, as after a theft | replaces the key | replaces the key |

So the key is kept in every case in which 0.4.0 kept it, and in two more. The only script that breaks is one that repeats an addition of groups in order to replace the key.
It fails visibly, and the changelog has the step. Keeping the key in the last row [left a stolen one valid](bugs/readded-console-keeps-stolen-key.md).

## Leads on images, ports and assignments

Independent testers (models) named these while they tried the fixes.

| lead | result |
| --- | --- |
| `Provisioner.confirmSubstationGroup` revokes in the default group without the marker, so concurrent `client add` commands may allow a void tag. | [Fixed](bugs/concurrent-assignment-accepts-void-tag.md). |
| `client add --substation S`, beside the same command with `--groups`, exits with 0, and its bundle is then revoked without a note. | [The revoking command now says so](bugs/concurrent-assignment-accepts-void-tag.md). The first one has ended by then, with a bundle that was valid. |
| An older copy's `init` says that an active substation "stays revoked". | [Fixed](bugs/init-gives-false-advice.md). |
| After a new `base_port`, `init` says to restart the changed hosts, although all 7 need it. | [Fixed](bugs/init-gives-false-advice.md). |
| A formatted cell takes the first image that any host proposes. | [Fixed](bugs/unformatted-host-chooses-image.md) for a host that was not formatted. |
| `init` can give an added cell an image that was never pinned. | True, from reading, and no bug: the groups name their application, and not their image. `InitialImages.selectImage` takes only an image whose application and extension all groups run, which is what the manual promises. Its replicas may be of another build until the next rollout. |
| `init` checks no overlap of ports for an added cell without groups. | [Fixed](bugs/added-cell-overlaps-ports.md). |
| `restore` ignores a revoked, assigned substation that has tags and no row. | [Fixed](bugs/restore-hides-tags-of-revoked-substation.md). |
