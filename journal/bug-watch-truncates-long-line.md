# After SIGTERM, `watch` can truncate a line of more than 4,096 bytes

Found by a review of the code (a model).

**Symptom.** It is open. If the reader of the pipe takes nothing for 2 s, the output ends inside a line. The restart prints
that line again, so a reader that appends both outputs gets one line of invalid JSON.

**Cause.** A pipe takes only 4,096 bytes atomically, and the [shutdown](bug-watch-sigterm-slow-reader.md) fails a write
that is still blocked after 2 s.

**Tried.** Nothing in code. Waiting for the reader would let it block the shutdown without a limit.

**Test.** `GridCommandsIT.LongLines.watchTruncatesNoLineLongerThanThePipeAfterSigterm`, which is expected to fail.
