# A command that an interlock refused is executed

**Found by.** An independent tester (a model).

**How it showed.** A validation refused a gateway's claim, and the gateway lost the group before its result committed. The standby's claim was granted, and the result said `failed`.

**Cause.** For a gateway's claim the call threw, so the refusal was not stored.

**Fix.** `Commands.applyClaim` stores it, as for a tag, and returns `COMPLETED`. The group stream gets a cancellation in the extension's name, since it has only granted claims. The
lease is checked before the validation, so a fenced gateway validates nothing. The gateway still reports the result, because only its spool knows of an execution before a rollback.

**Cost.** None.

**Test.** `GridExtensionTest.refusalAtAGatewaysClaimOutlastsTheInterlock`.
