# Adding a stolen console again kept its key

**Found by** an independent tester (a model). The fix of [repeated-add-groups-revokes-console](repeated-add-groups-revokes-console.md) caused it, and no release had it.

**How it showed.** After a theft, the console's original `client add --groups` exited with 0, and the stolen bundle still worked.

**Cause.** Any `--groups` kept the key. The rosters cannot distinguish this command from the repeat of an addition of groups.

**Fix.** A console that gains no group gets a new key, as in 0.4.0. `clients/console-C.added-groups` records its last addition of groups. A repeat of exactly that request
completes it if the groups have not confirmed it. Otherwise the intent is ambiguous, so the command fails and says how to replace the key.

**Cost.** One small file. A copy of the directory without it replaces the key, and says so. Until a failed addition is repeated, that same request keeps the key, and says so.

**Tests.** `GroupAdditionTest`, `OutdatedDirectoryIT.addingAConsoleAgainWithItsGroupsReplacesTheKey`.
