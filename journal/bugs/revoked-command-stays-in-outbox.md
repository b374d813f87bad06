# A revoked console's command stays in the outbox

**Open.** It is the remainder of [an earlier bug](revoked-console-keeps-selection.md), and was found by reading (by a model).

**Cause.** A revocation makes the claim of a waiting command fail. The application is not called at a revocation, and cannot remove an event from an outbox. So a substation's program that
acts without a claim still executes the command, as it does after a tag or a cancellation. The gateway always claims.

**No fix can be complete.** A command that was delivered before the revocation's commit is executed after it, unless the program asks the group again, which is a claim.
A fix can only cover a substation that is away at the revocation.

**Options for that case.** None was built.

| option | obstacle |
| --- | --- |
| Store the result `expired` at the revocation. | A program that has the command already would execute it, so the result would be [false](wait-reports-executed-as-failed.md). |
| Remove the event. | Subscribers get a gap, which ends them by default. The gateway then reports no result, and the feeder example takes a command without one for a moving switch. Only the application can tell a revocation from a rotation, so it needs a new call. |
| Rewrite the event's expiry. | Correct members would deliver different bytes for one event. |
| Let the client read an old command's state, and deliver it as expired. | This one is sound, and needs no new format. The listener's queue must wait for that read without blocking the executor that completes it. It adds a round trip for each old command, and protects no client of 0.4.0. |

**Test.** `RevokedConsoleTest.revocationRemovesTheCommandFromTheOutbox` is expected to fail.
