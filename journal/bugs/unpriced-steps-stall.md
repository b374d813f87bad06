# Calls under 5,000,000 steps were free

**Found by.** An independent tester (a model).

**How it showed.** 1,024 calls of 4,750,000 steps from one substation delayed a console by 4 to 13 s, and none was refused.

**Cause.** Each call's steps were rounded down to a multiple of 5,000,000, and a request holds 256 calls.

**Fix.** The unpriced part belongs to the request: 2,000,000 steps, shared by its calls, and at least 50,000 for each. [Another entry](step-count-loses-confirmed-writes.md) says how
the rest is made equal on all members.

**Cost.** A burst of calls above 50,000 steps can now get `not applied`, as the manual said.

**Test.** `WorkLimitsTest.boundsTheStepsOfABurstOfCallsWithinTheirBudget`.

Work that a cache saves in the second run has no replicated price. It only delays the sender's later requests.
