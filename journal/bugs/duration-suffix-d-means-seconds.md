# An option in seconds read `1d` as 1 second

Found by an independent tester (a model).

**Symptom.** `--interrogation-interval 1d` interrogated every second.

**Cause.** Picocli uses `Double.valueOf`, which accepts Java's suffixes.

**Fix.** Every decimal option uses `Values.parseNumber`.

**Test.** `GridCommandsIT.refusesSecondsWithSuffix`.
