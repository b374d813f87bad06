# Killing the administrator's commands

Each durable change of a command ends with a rename, so a kill before rename N is a deterministic point between two changes.

| where | kills |
| --- | --- |
| `CommandKiller`, with a debugger's breakpoint | one point each of `client`, `backup` and `group add`, in `OutdatedDirectoryIT` |
| `experiments/interrupted-commands/run-upgrade`, with strace | every point of `upgrade` |

`restore` renames no file. `BackupScenarioTest` and `BackupIT` repeat it.

**Results.** For a host of 0.3.0, the repeats after points 1 to 14 gave the state files of an uninterrupted run. After point 14 the repeat printed no `state=`: from reading, the cell log
is complete by then, so the host needs no upgrade. Later points, and the administrator's directory, have not been run.

**Wrong guess.** With `--seccomp-bpf`, strace 6.1 does not inject the signal reliably, so a first campaign ended after one point of each command.

## Do the tests of an outdated directory fail without the fixes?

On the product code of 0.4.0, 14 of the 16 cases that `OutdatedDirectoryIT` then had failed, each at an assertion of its own. The other two are
`addingAConsoleAgainWithItsGroupsReplacesTheKey`, whose bug no release had. The part of `nextCommandSendsAnUnsentGroupAndAnUnsentAddress` about the group passed on 0.4.0; the part about the address failed.
