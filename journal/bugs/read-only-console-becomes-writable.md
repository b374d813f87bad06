# An older directory gave a read-only console a writable bundle

**Found by** an independent tester (a model).

**How it showed.** The manual told the operator to repeat `--read-only`, and `client rotate` has no such option.

**Cause.** Only a file in the directory recorded the setting.

**Fix.** `client add` records it in the [roster markers](../roster-markers.md), with the new key's generation, and `add` and `rotate` take the latest. A
directory of 0.4.0 announces its read-only consoles with its next `client list`.

**Cost.** A roster entry for each added console and group. A read-only console needs a number below 500,000,000.

**Test.** `OutdatedDirectoryIT.consoleKeepsItsLatestReadOnlySetting`; `ClientListTest.copyLearnsOfAReadOnlyConsoleOfAnEarlierRelease`.
