# A claim with a number alone, from a process that starts after a change of history, can name another command

Found by the fix of [publish-completes-other-command](bug-publish-completes-other-command.md).

**Symptom.** It is open for that form. `echo '{"claim": 1}' | gridcast publish` after a format claims the new command 1.

**Cause.** The process has nothing but the number, which is all that the form of release 0.2.0 has.

**Fix.** The form with `expiry` is safe, and the manual shows only that. Refusing the other would stop every existing
substation script at the upgrade.

**Test.** `CommandsTest.refusesNumberThatWasReadInAnotherHistory`, which is expected to fail.
