# The feeder example repeated a cancelled command

**Found by.** An independent tester (a model), on a real cell, who tried [the last fix](feeder-opens-upstream-breaker-at-takeover.md). That fix caused it, and it was in no release.

**How it showed.** The breaker was stuck and the gateway was away. An operator cancelled the waiting command for the upstream breaker. The extension issued another, and the next gateway opened that breaker.

**Cause.** Any failure was repeated while the position was awaited. Without a gateway, a stopped command has no result at all, and the timer took it for an expired one.

**Fix.** The timers and `onCommandResult` end the repetition if a recent upstream command of this fault has a refusal that is not the extension's own, which also covers a tag.
It reads them with the new `GridView.listStoppedCommands`, which also lists expired ones.

**Rejected on paper.** A check of the result alone misses a gateway that returns after the expiry.

**What failed.** The first fix used `listRecentCommands`, which drops a command at its expiry, and a second timer 0.5 s before that. It missed a later cancellation.
Keeping stopped commands in that list would have made existing interlocks wait for them.

**Test.** In `FeederExtensionTest`, these failed before: `cancelledUpstreamCommandIsNotRepeatedAfterItsClaim`, `cancelledUpstreamCommandIsNotRepeatedWithoutAClaim` and `upstreamCommandThatIsCancelledAfterTheLastTimeoutIsNotRepeated`.
`upstreamCommandThatIsCancelledJustBeforeItsExpiryIsNotRepeated` failed after the first fix. `ExtensionViewTest.cancellationIsVisibleAfterTheExpiry`, the former expected failure, now calls the new method. The script of this name is in `reproductions/clients`.
