# A replay behind a long interrogation raised its alarms twice

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** At 64 kbit/s, a pulse without time tags was replayed after 7 s of interrogation, and raised
again.

**Cause.** The wait of 5 s for a replay ran while the gateway itself blocked the outstation's window.

**Fix.** All timeouts for buffered reports count on `BacklogClock`, which stops while that window is full. A later match is a possible repeat.
Since the fix of [b2-new-alarm-taken-for-replay](bug-b2-new-alarm-taken-for-replay.md), so is each replay without a time tag, as in the
reported case: see [takeover-replay-without-tag-raised-twice](bug-takeover-replay-without-tag-raised-twice.md).

**Tried and failed.** The first version stopped the clock while any update was in flight. On a slow link with
steady traffic it would never have run, and an equal new report could have been dropped minutes later.

**Test.** `GatewayReplayTest.flagsReplayThatFollowsLongInterrogation` and
`updateInFlightDoesNotExtendWaitForReplay`.
