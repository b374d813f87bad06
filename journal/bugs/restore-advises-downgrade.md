# `restore` advised loading new rows into the grid application of 0.4.0

Found by an independent tester (a model), from reading, and confirmed by reading.

**Symptom.** Groups that still ran the image of 0.4.0 refused a newer backup. The message recommended `--change-application`, and with that they adopted rows that their code does not know.

**Cause.** The release was checked as part of the extension, which that option waives.

**Fix.** `restore` refuses this with or without the option, and says to roll out an image of this release. It costs nothing.

**Test.** `RestoreVersionsTest.releasedGridApplicationNeverTakesTheRowsOfALaterOne`.
