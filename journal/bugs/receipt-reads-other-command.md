# After a replay, a receipt read another command of the same log entry

Found by a review (a model) of [the fix for claims](replay-shifts-commands-of-one-entry.md).

**Symptom.** `GridClient.readCommand(substation, receipt)` returned the state and result of a neighbouring command. `command --wait` could take
another console's equal command for its own.

**Cause.** A receipt had only a number and an expiry, and the commands of one entry can share an expiry.

**Fix.** `GridClient` adds the checksum of the console and the command that it sent to each receipt, and both readers compare it. A receipt without
one is refused. The replicated result is unchanged.

**Cost.** A receipt that `GridClient` returns no longer equals `new Command.Receipt(number, expiry)`.

**Test.** `CommandReceiptTest`.
