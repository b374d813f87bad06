# After a truncation or a rollback, `cancel N` can stop another command

**Open.** An independent tester (a model) found it on a real cell, with the script `numbers-repeat-after-truncation`.

**How it shows.** An operator has seen command 1. A truncation withdraws it, and the next command gets that number. `cancel 1` stops the new one, if that is still waiting. Claims and results carry an expiry and a checksum, and are safe.

**Cause.** A command's number takes its base only from a restore.

**Tried.** With [the base of tags and occurrences](numbers-repeat-after-truncation.md), `Numbering.createCommandNumber` is unneeded, and a real cell repeated no number after restored disks.
But the numbers then jump at every upgrade and power failure. `UpgradeIT`, the audit's `AnswerChecker` and `CommandLoad`, and the history check all require that they count on.
`HistoryChangeIT` and the audit's command scenario need a repeated number to test the claims. The change was undone, since those fault tests need replacements that are as strict.

**Test.** `RestoredNumbersTest.truncationRepeatsNoCommandNumber` is expected to fail.
