# A claim with a number alone, from a process that started after a change of history, named another command

Found by the fix of [publish-completes-other-command](publish-completes-other-command.md).

**Symptom.** `echo '{"claim": 1}' | gridcast publish` after a format claimed the new command 1. A replay that shifts the
numbers also applied a logged number-only claim to another command.

**Cause.** The number was all that the form of release 0.2.0 had.

**Fix.** The group refuses a claim or a result without its command's expiry, and `publish` refuses such a line.
`GridClient` always adds the expiry if a listener of the same runtime was given the command, so a Java program that
claims what it receives works unchanged, also through a second `GroupClient`.

**Cost.** A script must pass `expiry` and `checksum`. Claims and results are up to 21 bytes longer.

**Rejected.** Accepting a number in a group that has never forked. A cell that was formatted again has no forks either:
a script that read "command 1" before the format and one that read it afterwards send the same bytes to the same state.
Numbers that never repeat would break the promise that they count from 1.

**Test.** `CommandsTest.refusesNumberThatWasReadInAnotherHistory`, `GridCommandsIT.publishRefusesCommandNumberWithoutExpiry`,
`HistoryChangeIT.numberNeverNamesAnotherCommand`.
