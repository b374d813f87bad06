# A repeated command with a negative termination was reported as succeeded

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** The second of two equal commands was confirmed, and terminated negatively after 3 s. The result was
`succeeded`.

**Cause.** The termination accepted the waiting confirmation before its own negative bit was checked.

**Fix.** A negative termination of a command whose confirmation waits gives `unknown`.

**Test.** `GatewayConfirmationTest.reportsUnknownForNegativeTerminationOfPossibleCopy`.
