# `watch --acknowledge` removed commands that it never printed

Found by an independent tester (a model).

**Symptom.** With `--topic` or `--from`, 8 of 9 live commands were neither printed nor left in the outbox.

**Cause.** An acknowledgement was cumulative, and `watch` sent one for every position, including its start.

**Fix.** An acknowledgement lists its events. A cursor has the first sequence number of the run of events that were
printed, so a resumed `watch` removes only those. Cost: 4 bytes an event. After SIGKILL with `--topic`, the last printed
events may stay in the outbox until they expire.

**Tried.** Refusing the options was rejected: it breaks documented command lines, and a cursor saved without
`--acknowledge` would still remove what it skipped. The first version printed a `gap` line for each acknowledged event
between pending ones; from `oldest`, `watch` now omits those that precede its start.

**Test.** `GridCommandsIT.watchAcknowledgesOnlyWhatItPrints`,
`StreamsTest.acknowledgementRemovesOnlyTheEventsThatItNames`.
