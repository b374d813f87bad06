# After a rollback under slow clocks, a message applies although its basis is withdrawn

Found by an independent tester (a model): `reproductions/core/withdrawn-basis-applies-with-slow-clocks`.

**Symptom.** Copies of all hosts' `state` were put back, with wall clocks 600 s behind. An update `withBasis` of another client's withdrawn result was applied at `logIndex=549`, for a basis with `logIndex=748`.
So was one whose basis is of a withdrawn branch and epoch.

**Cause.** As for [a saved cursor](cursor-misses-rollback-with-slow-clocks.md), `PendingMessage.checkBeforeSigning` dates the basis to the new branch by its time.
A withdrawn branch that began later than the present one passes as a move that this client has not seen yet.

**Attempt.** `checkBeforeSigning` compared the basis with the lease's committed entry, by the `isWithdrawn` of two arguments. That refused the withdrawn basis, but also a valid one.
A replica that outlives a cold start can reply under the previous branch's lease, so a valid result can name an ancestor of its branch, and be later than anything that the sender has seen.
A false change of history after a plain restart is worse than this bug, so the attempt was dropped. It did not cover a withdrawn branch either.

**Not tried.** An ordered read before such a message is signed would give forks and a log end that are later than any valid basis. That needs a new waiting state in the send queue.
Once the new branch has passed the basis's index and time, only an exact branch in `MessagePosition` can decide.

**Tests.** In `ForkTest`, `refusesBasisOfAnotherClientAfterRestoreWithSlowClocks` failed until the change below. `appliesBasisOfAnotherClientThatNamesAnAncestorOfItsBranch` failed with the attempt.

**Closed** by [random branch ids](../branch-ids.md). A result names its exact branch. A message whose basis is of an unlisted branch waits for an ordered read (`BasisRead`), and fails if the branch is still unlisted.
