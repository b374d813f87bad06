# Identity hashes differ after rebuilds

**Found by.** An independent tester (a model).

**How it showed.** A call that returned `System.identityHashCode` of an enum constant was rejected as a mismatch after 4 rebuilds.

**Cause.** An object got its number at its first use, and a new worker first meets it in a later call.

**Fix.** The hash of an enum constant, a class, a literal and a boxed integer follows from its name or value. A worker numbers what the application's static fields reach when it loads,
through the jar's fields, arrays and `ArrayList`s, up to 50,000 objects.

**Cost.** A worker searches those fields at its start.

**Option not taken.** Numbering every object anew in each call is exact, but a table that an earlier call filled would miss its keys, and 4 old workers could agree on that wrong result.

**What remains.** An object that a call has cached, a constant of the JDK, and one that only another kind of JDK collection holds are still numbered at their first use. A call that exposes
such a hash can be rejected as a mismatch.

**Test.** `CallBudgetTest.givesConstantsIdentityHashesThatDoNotDependOnTheirFirstUse`.
