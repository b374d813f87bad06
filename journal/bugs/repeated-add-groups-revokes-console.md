# Repeating `client add --groups` revoked the console

**Found by** an independent tester (a model).

**How it showed.** The first attempt failed after it had written the directory's roster. The repeat exited with 0, and the bundle in service was refused.

**Cause.** The command replaced the key whenever the console had all requested groups.

**Fix.** With `--groups` and an unchanged read-only setting, a console always keeps its key, and the command says so.

**Cost.** To replace a console's key, omit `--groups`.

**Later.** That kept a stolen key valid, so [readded-console-keeps-stolen-key](readded-console-keeps-stolen-key.md) narrowed it to the repeat of the last addition.

**Test.** `OutdatedDirectoryIT.repeatedAdditionOfGroupsKeepsTheKey`.
