# The manual said that no call overtakes `sendCommand`

**Found by.** An independent tester (a model).

**How it showed.** One thread called `sendCommand(ON)` and then `submitUpdate(OFF)` without waiting. `off` committed first in 20 of 20 pairs, although `docs/concepts/grid.md` said
"The calls of one `GridClient` commit in their order."

**Cause.** `sendCommand` submits only after its read of the agreed time, and only other `sendCommand` calls queue behind it. The sentence, added in b78f1670, meant those calls.
No release promised more: the manual of abfde75 lacks the sentence, and its Javadoc says that "messages that are submitted before its future completes may overtake it".

**Fix.** The manual names the calls that keep their order, and says how to order the others. The code is unchanged, so the tester's program still shows the overtaking.

**Cost.** None.

**Test.** None is new. `SubmissionQueueTest` covers the queue that orders the `sendCommand` calls.
