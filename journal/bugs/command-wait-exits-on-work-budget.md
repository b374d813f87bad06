# `command --wait` exited with 2 when a poll exceeded the work budget

A lead of an independent tester (a model), reproduced against a scripted group.

**Symptom.** After the command had committed, it printed `refused the message: not applied` and exited, although the command could still be carried out.

**Cause.** Only a poll that expired or timed out was repeated. Another process of the same console can use up the budget.

**Fix.** A poll that is rejected for the budget is repeated after the poll interval, until the same deadline. The check for an unknown substation
of a `dev` cell no longer takes that rejection for an answer. Acknowledgements and subscriptions have no budget.

**Test.** `CommandWaitTest.repeatsPollThatIsRejectedForWorkBudget`.
