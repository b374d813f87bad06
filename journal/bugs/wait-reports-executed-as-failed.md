# `command --wait` reported an executed command as `failed`

Found by an independent tester (a model). Fixed. The fix of [stopped-command-waits-for-unknown](stopped-command-waits-for-unknown.md) caused it, and no release had it.

**Symptom.** A substation that does not claim was carrying out a command when a tag was set. The command line said `failed`, and the group then stored `succeeded`.

**Cause.** The poll made a result of its own from the refusal, which binds only a substation that claims.

**Fix.** It prints the refusal at once as a notice, and waits for the stored result.

**Cost.** If the substation is away, the exit still comes at the expiry, with `unknown` and the refusal.

**Test.** `StoppedCommandTest`.

**No promise has changed.** In 0.4.0 too, only the substation's claim stored `failed`, and a command whose substation stayed away got no result. Storing it at the tag would be this bug again.
The manual now names the claim. This fix had dropped the check of the exit code from `ControlRoomIT.checkStoppedCommand`, which now claims the command and checks the code and `failed` again.
