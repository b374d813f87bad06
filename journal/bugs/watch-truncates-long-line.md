# After SIGTERM, `watch` truncated a line of more than 4,096 bytes

Found by a review of the code (a model).

**Symptom.** If the reader of the pipe took nothing for 2 s, the output ended inside a line.

**Cause.** A pipe takes only 4,096 bytes atomically, and the [shutdown](watch-sigterm-slow-reader.md) failed a write
that was still blocked after 2 s.

**Fix.** The shutdown waits for a longer line that has begun, and then saves the cursor. Cost: `watch` then exits only when its
reader takes the line or exits, or at SIGKILL.

**Test.** `GridCommandsIT.LongLines.watchTruncatesNoLineLongerThanThePipeAfterSigterm`.
