# Work inside the JDK can stop a group

**Found by.** The developers (models), when they built the call budget.

**How it showed.** A regular expression that backtracks, a huge power or a list that contains itself hung or ended every replica, until `gridcast replay`.

**Cause.** Only the jar is instrumented.

**Fix.** Bounded now:

- A regular expression reads its input through a counter. On a long input the counter also counts the matcher's frames, whose number, unlike their
  size, is equal in interpreted and compiled code.
- `BigInteger`, `BigDecimal`, `repeat`, `replace`, `join` and format widths are estimated before the call, also before a reflective one.
- Ranges of numbers count each element, and inflating streams each byte. Hashing or printing a collection first walks it, to a depth of 2,000.
- XML has a price by its size, and the same limits on entities and depth on every JDK.
- The walk before hashing or printing includes map entries and `Optional`s, so cycles and chains of them are rejected at any point of a call.
- A real stack overflow within a call's first 200,000 steps rejects it. So few steps cannot build a structure of that depth, so the recursion is endless
  at every member.

**Cost.** A regular expression is slower by a probe for each character, and counting 420,000 frames takes about 0.3 s. The applying thread's stack grew from 64 to
96 MiB of address space. Numbers of more than about 90,000 digits are rejected, as are more than 25 MB of inflated data, and XML beyond the limits.

**Test.** In `CallBudgetTest`: `rejectsACallThatOverflowsTheStackInsideTheJdk`, the cases from `backtracking` to `XML loop`, `cyclic list`, `XML entities` and `XML nesting`,
and `rejectsAndNamesWorkThatStepsCannotBound`.

## What is still open

A real stack overflow later in a call, through the JDK's other holders, such as an `AtomicReference` that contains itself or a chain of composed functions.
Also work that no estimate covers: XPath, XSLT, deserialization or a call through a method handle.
`CallBudgetTest.rejectsAnExpensiveCallThatOverflowsTheStackInsideTheJdk` and the three tests that end in `ThanTheBudgetHasSteps` were expected to fail.
Their six cases (two of XPath, one of XSLT, three of deserialization) exceed the budget slightly, and end by themselves within seconds.
The group stops with `application_failed`, and no client has an
answer to that entry or a later one. `gridcast replay` keeps every message, and tells each client that has seen an entry after the checkpoint.

| attempt | result |
| --- | --- |
| Reject every overflow, as release 0.1.0 did | In 64 MiB, `hashCode` of nested `Optional`s reached a depth of 340,000 when interpreted, and 1,040,000 when compiled. A call can build either, so 3 members could confirm a write that 4 reject. |
| A stack of 1 GiB, which no structure within the budget can fill | One endless recursion took 6.1 s, against 0.3 s in 64 MiB, and touched the whole stack. That is beyond the 5 s after which a call counts as hung. |
| Count a matcher's frames in a stack of 64 MiB | A pattern with 3 groups overflowed before the count when interpreted. The small margin also needed so many counts that an ordinary match of 66 KiB took 0.35 s. |
| Meter `ObjectInputStream` in a subclass | It [rejected stored records, and split the replicas](deserialization-rejects-stored-records.md). |
| Estimate XPath, and reject XSLT | It [rejected ordinary expressions and constant stylesheets](xpath-parent-steps-rejected.md). |

Instrumenting the JDK was not tried: its counts differ between versions, and the replica shares those classes.

**Outcome.** Fixed by [verified execution](../worker-process.md). The replica kills a worker after 2 s, and the group agrees on the rejection. A stack overflow or
an exhausted heap rejects the call at once. `VerifiedExecutionIT` runs all three.
