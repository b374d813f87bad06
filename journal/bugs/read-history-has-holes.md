# `readHistory` left holes during an alarm storm

Found by a review of the code (a model), as an item to reproduce.

**Symptom.** With 1,100 alarms between two pages, entry 277 followed entry 128.

**Cause.** The group dropped the next page's entries before they were read.

**Fix.** The result begins after the last hole, since the entries before it are no longer retained either.

**Test.** `GridCommandsIT.readHistoryHasNoHoleAfterAlarmsDisplacedItsNextPage`.
