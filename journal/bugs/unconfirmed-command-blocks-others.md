# During a backlog, an unconfirmed command blocked all others for up to 10 minutes

**Found by.** A review of the code (by a model). A test then reproduced it.

**How it showed.** The outstation acknowledged a command's frame but never confirmed it, while its events kept the window full. The next command
expired unsent.

**Cause.** The confirmation timeout excludes the time with a full window, since the response may be queued behind an interrogation.

**Fix.** That extension ends with `unknown` once a later command has waited for half of its lifetime. The connection stays, and the next matching
confirmation is taken for the missing one.

**Cost.** On a slow link, a command whose confirmation waits over 10 s is `unknown` if others wait behind it.

**Test.** `GatewayConfirmationTest.unconfirmedCommandDuringBacklogDoesNotMakeNextCommandExpire`.
