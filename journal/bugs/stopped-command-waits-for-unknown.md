# `command --wait` reported a stopped command as `unknown`, at its expiry

Found by an independent tester (a model). Fixed.

**Symptom.** A tag stopped a command whose substation was away. The command line waited for up to 600 s, and then said that it may have been executed.

**Cause.** Only a claim turns the refusal into a result, and the poll used the refusal only in its timeout's text.

**Fix.** The poll prints a refusal at once. Reporting it as `failed` [was wrong](wait-reports-executed-as-failed.md).

**Test.** `ControlRoomIT.checkStoppedCommand`.
