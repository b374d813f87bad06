# The feeder example repeated a cancelled command

**Found by.** An independent tester (a model), on a real cell, who tried [the last fix](feeder-opens-upstream-breaker-at-takeover.md). That fix caused it, and it was in no release.

**How it showed.** The breaker was stuck and the gateway was away. An operator cancelled the waiting command for the upstream breaker. The extension issued another, and the next gateway opened that breaker.

**Cause.** Any failure was repeated while the position was awaited. Without a gateway, a stopped command has no result at all, and the timer took it for an expired one.

**Fix.** The timers and `onCommandResult` end the repetition if a recent upstream command of this fault has a refusal that is not the extension's own, which also covers a tag.
The view lists a command only until its expiry, so a second timer looks 0.5 s before that.

**Rejected on paper.** A check of the result alone misses a gateway that returns after the expiry.

**Cost.** One more timer for each upstream command.

**Still open.** An extension cannot see a cancellation or a tag that follows its last look, since no hook reports it and the view drops the command at its expiry.
The example then repeats the command, unless the tag still holds. That is the last 0.5 s of the lifetime, or the last 5 s if the group is late with that timer. Closing it needs a change to the extension interface.

**Test.** In `FeederExtensionTest`, these failed before: `cancelledUpstreamCommandIsNotRepeatedAfterItsClaim`, `cancelledUpstreamCommandIsNotRepeatedWithoutAClaim` and `upstreamCommandThatIsCancelledAfterTheLastTimeoutIsNotRepeated`.
`ExtensionViewTest.cancellationIsVisibleAfterTheExpiry` is expected to fail. It is in `grid`, since the example builds without the test support. The script of this name is in `experiments/finds/clients`.
