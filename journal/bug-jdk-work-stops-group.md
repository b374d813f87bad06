# Work inside the JDK can stop a group (partly open)

**Found by.** The developers (models), when they built the call budget.

**How it showed.** A regular expression that backtracks, a huge power or a list that contains itself hung or ended every replica, until `gridcast replay`.

**Cause.** Only the jar is instrumented.

**Fix.** Bounded now: a regular expression reads its input through a counter; `BigInteger`, `BigDecimal`, `repeat`, `replace`, `join` and format widths are
estimated before the call; ranges of numbers count each element; hashing or printing a collection first walks it, to a depth of 2,000.

**Cost.** A regular expression is slower by a probe for each character. Numbers of more than about 90,000 digits are rejected.

**Test.** The cases from `backtracking` to `shared sublists`, and `cyclic list`, of `CallBudgetTest`.

## What is still open

A real stack overflow in the JDK, such as `(a|b)*` on megabytes, and work that no estimate covers, such as inflating or a call by reflection.
`CallBudgetTest.rejectsACallThatOverflowsTheStackInsideTheJdk` is expected to fail. The group stops with `application_failed`, and no client has an
answer to that entry or a later one.

| option | why not |
| --- | --- |
| Reject the overflow, as release 0.1.0 did | Interpreted and compiled frames differ in size. Near the limit 3 members could confirm a write that 4 reject, which is worse than a stop. |
| Accept within a stack of S, reject beyond 16 S, and stop in between | Safe, but needs a stack of 1 GiB in each replica, and still stops. Not built. |
| Instrument the JDK | Its counts differ between versions, and the replica shares those classes. |
