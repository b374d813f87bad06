# After SIGTERM, `watch --cursor` repeated lines and truncated one

Found by an independent tester (a model).

**Symptom.** With a slow reader, 153 lines were repeated.

**Cause.** A blocked write held the monitor that the cursor needed, and wrote its buffer at arbitrary offsets.

**Fix.** Each line is one write, outside the monitor. After 2 s the shutdown closes the channel, which fails a blocked
write, so that no line follows the saved position. A pipe takes only 4,096 bytes atomically, so the shutdown
[waits for a longer line](watch-truncates-long-line.md).

**Tried.** Interrupting the writer was rejected: an interrupted channel throws even if the write has completed.

**Test.** `GridCommandsIT.watchRepeatsAndTruncatesNoLineAfterSigtermWithFullPipe`.
