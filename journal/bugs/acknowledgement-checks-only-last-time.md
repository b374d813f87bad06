# An acknowledgement checks the time of the last occurrence only

**No bug.** An independent tester (a model) read that `AlarmList.acknowledgeAlarm` ignores the time of an earlier
occurrence, whose number a change of history may have reused.

An entry is acknowledged only if the acknowledged number reaches its last occurrence, and for that one the time
is checked. An earlier number therefore hides nothing. After a restore no number is reused at all
(`RestoredNumbersTest`).
