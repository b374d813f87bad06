# A revoked console's command stays in the outbox

**Open.** It is the remainder of [an earlier bug](revoked-console-keeps-selection.md), and was found by reading (by a model).

**Cause.** A revocation makes the claim of a waiting command fail. The application is not called at a revocation, and cannot remove an event from an outbox. So a substation's program that
acts without a claim still executes the command, as it does after a tag or a cancellation. The gateway always claims.

**No fix can be complete.** A command that was delivered before the revocation's commit is executed after it, unless the program asks the group again, which is a claim.
A fix can only cover a substation that is away at the revocation.

**Options for that case.** Only the last was built.

| option | obstacle |
| --- | --- |
| Store the result `expired` at the revocation. | A program that has the command already would execute it, so the result would be [false](wait-reports-executed-as-failed.md). |
| Remove the event. | Subscribers get a gap, which ends them by default. The gateway then reports no result, and the feeder example takes a command without one for a moving switch. Only the application can tell a revocation from a rotation, so it needs a new call. |
| Rewrite the event's expiry. | Correct members would deliver different bytes for one event. |
| Let the client read an old command's state, and deliver it as expired. | See below. |

**Tried and not adopted.** The prototype [read-before-command.patch](../../experiments/client-delivery/read-before-command.patch) pauses the outbox at each command, reads its state, and blocks no thread.
With a scripted group it delivers a revoked command as expired, to any listener. It has these defects:

- If the read is refused, the command is delivered as live, and the prototype's test of that fails. Delivering it as expired would lose valid commands under overload. So the read must be repeated until the command's expiry.
- `ReadCommand` does not show a revocation. The prototype reports it as a refusal, so `command --wait` would say "stopped" of a command that a program has already executed. It needs a query of its own, and a fallback for groups of 0.4.0.
- From reading: its pause is the one that a slow listener uses, and a change of history during the read would reorder the calls.

Each command also takes a further round trip, even for a gateway, which claims anyway. No client of 0.4.0 is protected.

**Test.** `RevokedConsoleTest.revocationRemovesTheCommandFromTheOutbox` is expected to fail.
