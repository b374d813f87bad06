# A revoked console's command stays in the outbox

**Open.** No fix has been tried. It is the remainder of [an earlier bug](revoked-console-keeps-selection.md), and was found by reading (by a model).

**Cause.** A revocation makes the claim of a waiting command fail. The application is not called at a revocation, and cannot remove an event from an outbox. So a substation's program that
acts without a claim still executes the command. The gateway always claims.

**Test.** `RevokedConsoleTest.revocationRemovesTheCommandFromTheOutbox` is expected to fail.
