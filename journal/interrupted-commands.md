# Killing the administrator's commands

Each durable change of a command ends with a rename, so a kill before rename N is a deterministic point between two changes.

| where | kills |
| --- | --- |
| `CommandKiller`, with a debugger's breakpoint | one point of each command: `client`, `backup` and `group add` in `OutdatedDirectoryIT`, `init` and `key rotate` in `KeyRotationIT`, and three of `upgrade` in `UpgradeIT` |
| `experiments/interrupted-commands/run-upgrade`, with strace | every point of `upgrade` |

`restore` renames no file. `BackupScenarioTest` and `BackupIT` repeat it.

**Results.** A host of 0.3.0 has 14 points, and each repeat gave the state files of an uninterrupted run. At the last point the cell log is complete, so the repeat prints no `state=`.
For the administrator's directory, the first 14 points were run, and passed. No campaign has covered every point of the online commands.

**Wrong guess.** With `--seccomp-bpf`, strace 6.1 does not inject the signal reliably, so a campaign on the online commands ended after one point of each.

## What no process test covers

| | omitted |
| --- | --- |
| killed and repeated | `group move`, whose steps only the simulator interrupts; `format`; `image build` and `image pin`; an `init` that changes an existing deployment; `client add` of a substation; `client rotate --all` |
| from a copy before an added group and a move (`OutdatedDirectoryIT`) | `init`; a successful `group move` or `restore`; `key rotate --host` and `--cell`; `image` |
| from a copy before an added cell (`GrowthIT`) | `group move`; `restore`; `--finish`; `key rotate --host` and `--cell`; `image` |
| from a copy before a new authority key (`OutdatedDirectoryIT`) | `init`; `restore`; `key rotate --host` and `--cell`; `image` |

No single copy precedes all of these changes, since one from before an added cell or a new authority key is refused.

## Do the tests of an outdated directory fail without the fixes?

On the product code of 0.4.0, 14 of the 16 cases that `OutdatedDirectoryIT` then had failed, each at an assertion of its own. The other two are
`addingAConsoleAgainWithItsGroupsReplacesTheKey`, whose bug no release had. The part of `nextCommandSendsAnUnsentGroupAndAnUnsentAddress` about the group passed on 0.4.0; the part about the address failed.
