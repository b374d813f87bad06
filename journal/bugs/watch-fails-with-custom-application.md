# `watch --substation` failed with a user's application

Found by an independent tester (a model). Fixed. The fix of [filter-follows-wrong-group](filter-follows-wrong-group.md) caused it, and no release had it.

**Symptom.** It exited with `grid format version=97, expected 1` if the application answered an unknown query.

**Cause.** The check that the group has the substation decoded the answer to a grid query.

**Fix.** Only a rejection matters, so the answer is not decoded. The application still gets that one query.

**Test.** `AssignedSubstationTest.watchOfOneGroupAcceptsTheAnswerOfAnotherApplication`.
