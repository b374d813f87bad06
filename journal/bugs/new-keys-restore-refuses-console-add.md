# After a restore with new keys, `client add --groups` refused an added console

**Found by** an independent tester (a model). No release had it.

**How it showed.** Step 7 of the runbook "A compromised host" exited with 2, and asked for a bundle that cannot exist.

**Cause.** The restored rosters have the console, and any `--groups` kept its key.

**Fix and cost.** Those of [readded-console-keeps-stolen-key](readded-console-keeps-stolen-key.md).

**Test.** `OutdatedDirectoryIT.addingAConsoleAgainWithItsGroupsReplacesTheKey`, from a directory without the bundle.
