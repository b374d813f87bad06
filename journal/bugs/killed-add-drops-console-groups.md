# The repeat of a killed `client add --groups` dropped a console's other groups

**Found by** an independent tester (a model), from reading. The script of this name in `reproductions/operator` shows it on real hosts.

**How it showed.** `client add --console 0 --groups 0`, for a console with groups 0 and 1, was killed between the revocation and the new bundle. Its repeat exited with 0, and gave only group 0.

**Cause.** The command had recorded its revocation as complete, and a revoked console gets only the requested groups.

**Fix.** The revocation of a replacement stays pending until the new bundle is written. The repeat therefore revokes again, and keeps the recorded groups.

**Cost.** Until the repeat or a `client revoke`, that directory lists the revocation as unconfirmed, and refuses `add --offline` for the client.

**Limit.** Only the same directory knows of the interruption. In another copy the console is revoked, and gets the requested groups.

**Test.** `RevocationIT.repeatOfAKilledReplacementKeepsAllGroups`.
