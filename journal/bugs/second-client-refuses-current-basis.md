# `withBasis` misjudged a result of another client

Found by an independent tester (a model).

**Symptom.** A client that connected after a format refused a current result of an older client as its basis. In a unit test, a new client also applied
a message whose basis a replay had withdrawn.

**Cause.** The basis named its history only by `historyNumber`, which each client counts from 1.

**Fix.** `MessagePosition` also has the history id, the branch and the client. Another client's result is judged like a cursor, just before the message is
signed, since the forks may be unknown or stale earlier. The client then counts that entry as seen, so a fork that withdraws it ends the request in flight.
An own result is still compared by number, which also detects a resumed snapshot of running machines. That has no fork, so another client cannot see it.

**Cost.** `MessagePosition` and `SendOptions` have more components. Their constructors remain.

**Test.** `ForkTest.appliesMessageWhoseBasisIsCurrentResultOfAnotherClient` and `refusesMessageWhoseBasisIsWithdrawnResultOfAnotherClient`.
