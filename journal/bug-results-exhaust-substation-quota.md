# Commands and results used up quotas although the state did not grow

Found by an independent tester (a model), as `results-exhaust-substation-quota` and `selects-exhaust-console-reserve`.

**Symptom.** In a group that was 70% full, a substation with under 2 MiB of rows was refused a new point after 36,000 results. In a full one, all of
a console's selects were refused after 50,000 failed ones.

**Cause.** Growth was charged, and a deletion credited, to the sender. A console's command evicts a row that has the substation's result, and a failed
result deletes the console's selection.

**Fix.** A call can name its quota's owner with `Transaction.setQuotaOwner`. A command names its substation, so that one usage covers all of that
substation's rows.

**Cost.** Up to about 3 MiB of retained commands, selections and history count toward each substation's quota or reserve, and nothing toward a console's.
Usage that has drifted under an earlier release stays.

**Test.** `CommandsTest.substationsUsageEqualsItsRowsAfterEvictionsAndFailedSelects` and `QuotaOwnerTest`.
