# `listPoints` joined pages of two histories

Found by an independent tester (a model).

**Symptom.** One answer had 256 points from before a format and 344 from after it.

**Cause.** No page was bound to a history.

**Fix.** Later pages, also of `readHistory`, are bound to the first one's `historyNumber`.

**Test.** `HistoryChangeIT.numberNeverNamesAnotherCommand`.
