# `command --wait` said "not sent" for a committed command

Found by an independent tester (a model).

**Symptom.** After an outage of 10 s it exited with 2, and the command was then carried out.

**Cause.** The failure of a poll was reported as the command's.

**Fix.** It polls again until the expiry plus the timeout, and then reports `unknown` with exit code 1.

**Test.** `HistoryChangeIT.waitingCommandOutlastsFailedPollsAndNeverSaysNotSent`.
