# A returning host stepped the agreed time forward

**Found by.** An independent tester (a model), from reading. Reproduced on simulated hosts.

**Symptom.** The wall clocks were behind the agreed time, and one host was paused or stopped for 200 s, without a reboot. At its return the agreed time stepped forward by 98 ms.
After a day that is 43 s, so requests expire and timers fire early.

**Cause.** The running hosts slew backward by 0.5 ms a second. The absent one kept its offset, and the latest reading wins.

**Fix.** Before its next probe, a host makes the backward slews that it has missed, toward its own wall clock. Its sync marker says for how long it was down.

**Rejected.** Taking the coordinator's reading even if it is earlier: after a pause that reading can be one from the socket's buffer, and a time that lags applies expired requests.
The median wall clock has the same defect at that moment.

**What remains.** A returning host whose own wall clock is ahead of the median still causes the step. The saved offset can be 50 ms old.

**Cost.** None.

**Test.** `AgreedTimeTest.returningHostDoesNotUndoABackwardSlew`, which failed before.
