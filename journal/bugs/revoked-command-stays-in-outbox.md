# A revoked console's command reached a program that does not claim

It is the remainder of [an earlier bug](revoked-console-keeps-selection.md), and was found by reading (by a model). Fixed in the client.

**How it showed.** A substation was away while a console was revoked. `watch` and every outbox listener then got that console's command as live. The gateway always claims, and was safe.

**Cause.** A revocation made only the claim fail. The application is not called at a revocation, and cannot remove an event from an outbox.

**Fix.** Directly before the listener's call, the client asks the group whether the command's console is revoked, and if so delivers the command as expired. `EventDispatcher` suspends its queue
for the answer, so no thread waits and no call is reordered. A refused query is repeated until the command expires. A claimed command stays live, so that its claimant still reports `unknown`.

**What no fix can cover.** A revocation can commit while a command, or the answer about it, is on its way to the program. So the client asks nothing about a command that committed
under 200 ms ago and after the subscription began, and an answer holds for 200 ms. Only a claim is ordered with the revocation.

**Cost.** A command that has waited takes one more round trip, and expires if the group does not answer. One answer covers 64 commands. The gateway opts out with `needsWithdrawalCheck`.
A program that claims only in `onEvent` no longer reports `expired` for a revoked command, as for any other that expires while it is away. The fix needs this release's client and its rollout.

| option not taken | obstacle |
| --- | --- |
| Store the result `expired` at the revocation. | A program that has the command already would execute it, so the result would be [false](wait-reports-executed-as-failed.md). |
| Remove the event. | Subscribers get a gap, which ends them by default, and the gateway reports no result. Only the application can tell a revocation from a rotation. |
| Rewrite the event's expiry. | Correct members would deliver different bytes for one event. |
| Withdraw tagged and cancelled commands too. | Their claim stores the result `failed`, for which `command --wait` waits. |

**A first prototype failed.** It read each command with `ReadCommand`, and paused the core meanwhile. A refused read delivered the command as live, a change of history could reorder the calls,
and `command --wait` took the revocation for a refusal.

**An evicted command stayed live.** An independent tester (a model) sent 4,100 later commands before the revocation (`fixes-of-clients/evicted-command-outlives-revocation`). The answer then lacked the command,
and the client took that for no revocation. It now delivers such a command as expired, also that of a valid console. `deliversACommandThatTheGroupNoLongerRetainsAsExpired` failed before.

**Tests.** `RevokedDeliveryTest`, and `RevokedConsoleTest.listsOnlyUnclaimedCommandsOfRevokedCredentialAsRevoked`. They replace an expected failure that required the event's removal.
The script `clients/revoked-command-stays-in-outbox` shows it on a real cell.
