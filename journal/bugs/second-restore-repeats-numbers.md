# Two restores of one copy under slow clocks repeat numbers

Found by reading, during the change to [random branch ids](../branch-ids.md). **Open.** It has not been reproduced on a cell.

**Symptom.** A copy of all hosts' disks is put back, commands are sent, and the same copy is put back again. If the wall clocks precede the copy both times, `cancel N` with a number from between
the restores can stop a later command. Tags and occurrences repeat likewise. So do numbers after one such restore, if the copy was taken within a second of its epoch's start.

**Cause.** A number's base is its epoch in whole seconds. Under slow clocks an epoch begins within 100 ms of the copy's last record, so both are usually in one second.

**Rejected**, by reading.

| option | why not |
| --- | --- |
| A part of the branch's id in the number | A number must increase, fit a double and keep 6 digits for its count. That leaves 2 bits. |
| A random delay of many seconds for such an epoch | If the clocks are only slightly behind, the agreed time would then be ahead of them by that much. |

**Not tried.** A cancellation or a tag's removal could carry the branch on which its number was read, as claims carry a checksum. An operator's bare number would stay ambiguous.

**Test.** `RestoredNumbersTest.twoEpochsInOneSecondRepeatNoCommandNumber` is expected to fail.
