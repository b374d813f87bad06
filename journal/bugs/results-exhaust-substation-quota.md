# Commands and results used up quotas although the state did not grow

Found by an independent tester (a model), as `results-exhaust-substation-quota` and `selects-exhaust-console-reserve`.

**Symptom.** In a group that was 70% full, a substation with under 2 MiB of rows was refused a new point after 36,000 results. In a full one, all of
a console's selects were refused after 50,000 failed ones.

**Cause.** Growth was charged, and a deletion credited, to the sender. A console's command evicts a row that has the substation's result, and a failed
result deletes the console's selection.

**Fix.** A call names the writer of the bytes that it removes with `Transaction.creditUsage`. Each command, selection and history entry already names its
console or substation, so this also holds for the rows of earlier releases. A credit never exceeds the writer's usage, and is omitted if the
sender is at its quota, so that a call which adds nothing is still applied.

**Cost.** Each evicted row is decoded. A substation's empty list of selections stays as a row. Usage that has drifted under 0.2.0 stays.

**Tried and failed.** Counting all of these rows toward their substation [let a console use other clients' quotas](commands-exhaust-substation-quota.md).

**Test.** `CommandsTest.usagesStayConstantThroughEvictionsAndRemovedSelections`, and in `StateQuotaTest` the three tests that call `creditUsage`.
