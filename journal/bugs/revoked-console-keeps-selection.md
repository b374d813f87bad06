# A revoked console's selection blocks its breaker

**Status.** Fixed.

**How it showed.** A console selected a point with a lifetime of 600 s and was revoked. Every other console's command was refused until then,
and only the revoked one could have cancelled. Reading the code showed a worse case of the same kind: its commands in a substation's outbox were still granted.

**Cause.** A revocation stopped a console's new messages, and nothing that it had stored.

**Fix.** `Commands.hasExpired`, which both selections and claims use, is also true once the issuing credential is revoked.

**Wrong first guess.** Testing `getEnrollment` for `REVOKED` looked sufficient. But the runbook for a stolen bundle is `client add`, which revokes and
provisions in one step, so the console is never `REVOKED`. Applications can now read the credential's generation. One row for each substation and console
holds the first command number of the current generation, so the stored commands and selections keep their format.

**Limit.** A substation's program that acts without a claim still got the command from its outbox, until [a later fix](revoked-command-stays-in-outbox.md).

**Test.** `RevokedConsoleTest`, and `GridLimitsTest.replacingBundleReleasesItsSelection` with the real roster.
