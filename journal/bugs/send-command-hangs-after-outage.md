# After an outage, `sendCommand` never completed again

**Found by.** An independent tester (a model), on a `gridcast dev` cell whose uplink stalled for 20 s.

**How it showed.** Of 2,000 calls during the outage, 1,122 stayed pending, and so did every later call on that `GridClient`.

**Cause.** The fix of [send-command-reads-attachment-late](send-command-reads-attachment-late.md) ordered the calls with a chain of
futures. When the first time read ended last, the chain completed recursively. A future captured the stack overflow, at a depth of
about 900, and the rest of the chain never completed.

**Fix.** `SubmissionQueue` starts the submissions in a loop, and runs the callers' callbacks outside its lock.

**Cost.** None.

**Test.** `GridClientTest.completesEveryCommandWhenFirstTimeReadFailsLast`. Before the fix, 924 of its 5,001 futures completed.
