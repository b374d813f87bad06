# The IEC 104 server can notice a format late

Found by `Iec104ServerIT`. Fixed for a new stream of another length. **Open** for one of exactly the old length, which has not been reproduced on a cell.

**Symptom.** After a format, a master received the erased values as good for 0.5 s, until `HistoryChange` arrived.

**Cause.** The subscription reported `Reachable` first. `GroupMirror` then read the new history's end, and compared it with its position in the old one.
It now takes an end before that position for another history, and cannot reach a later end without the `HistoryChange`. An equal end looks like an idle group. A restore can do the same.

**Not tried.** Bind the read to the history and the log entry of the subscription's cursor, which `FleetCursor` does not expose. Or let the subscription withhold `Reachable` until it has checked its cursor.

**Test.** `ServedValuesTest.theEndOfAnEquallyLongHistoryMakesNoValueGood` is expected to fail. `theEndOfAShorterHistoryMakesNoValueGood` covers the fix.
