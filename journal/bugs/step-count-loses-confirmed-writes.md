# Step counts that differed between replicas withdrew confirmed writes

**Found by.** An independent tester (a model).

**How it showed.** With no fault, 40 increments were confirmed and the counter then read 13. The application searched a `Set.of` of a cheap and an
expensive check. The 3 members with the cheap order applied all calls and answered. The other 4 refused most as `not applied`, and committed the
checkpoint. Single calls that searched a larger set made checkpoints differ without any refusal. After a first fix, a cache did the same: 3 members had filled it, 4 had
been rebuilt since, and a call fitted its budget only with the cache. Two increments were confirmed, and the counter then read 0.

**Cause.** The ledger held step counts in units of 5,000,000, was part of the checkpoint, and decided refusals. A count is no function of the log:
it depends on iteration order and on caches.

**Fix.** The count is made a function of the log, and what may still differ is kept from deciding anything.

- No step count is stored. Debts for steps are kept in memory and end at each checkpoint, so a count matters only if it takes a sender past
  120 ms, an entry past 200 ms or a call past its budget.
- Caches are equal. At each checkpoint, from which a joiner starts, every member restores the application's fields from a snapshot that it took
  after loading (`InstanceSnapshot`), or else loads it again. Predictions and subscription checks go to a second instance.
- The order is equal. `Set.of` and `Map.of` keep the insertion order, reflection sorts its results, and parallel streams are sequential.
- The JVM shows less. Weak and soft references are strong, and seeds, `System.identityHashCode` and `String.intern` give equal results.
- The first run does not count. A call above its share of 2,000,000 steps is run again, and only the second count is replicated or compared with the
  call's limit. That covers what the JDK itself caches, and reflection on its classes: a first call of Jackson 2.18 took 107,336 steps on JDK 17 and
  109,465 on JDK 25, and each later one the same on both. A call that the budget aborts has a fixed price.
- `upgrade` adds the substitutions to a jar that 0.2.0 has instrumented.
- If 3 members contradict a committed checkpoint nevertheless, the whole cell raises `diverged` and writes an audit line. The alarm stays until
  the group gets another version of the application. Before, each of the 3 hosts had a warning for 5 minutes, and the others said `healthy`.

**Cost.** An expensive call takes twice the time, so a burst of them gets half as far before `not applied`. A call that ends within a tenth above its limit
takes twice its price. A sender's debt for steps is forgiven at each checkpoint.
Caches fill again after each checkpoint. A replica
that predicts reads or serves the group stream holds one more copy of the application.

**Test.** In `WorkLimitsTest`: `storesNoStepCountInACheckpoint`, `refusesTheSameCallsWithAnEmptyAndAFullCache`, `decidesACallAtItsLimitWithoutTheStepsThatFillACache`
and `callsOneInstanceForTheLogAloneAndResetsItAtEachCheckpoint`. In `CallBudgetTest`: `takesEqualStepsAfterACheckpointAndAtAMemberThatStartsFromIt`, and the cases from
`orders` to `method order`. `InstanceReplacementTest.resetsACacheAtACheckpointAndKeepsLocalCallsOutOfIt`, and
`DivergenceScenarioTest.reportsThreeMembersThatContradictACheckpointUntilTheVersionChanges`.

## What is still open

A count still differs if the application breaks the manual's rule on identity hashes. One likely way is to search a `HashSet`, `HashMap` or
`ConcurrentHashMap` of enums or lambdas by iteration. Another is a library's own table with enum keys: a call that
built one Guava `ImmutableSet` of 5 enum constants took 1,631 to 1,659 steps. Keys that collide and are not `Comparable` are another, since the JDK orders
them by identity. By the source, a `Set.of` or `Map.of` that Java serialization has read is the JDK's own, with a random order. Two JDK versions could also call the jar's code a different number of times in every run, which was not seen. The difference decides a result only
at one of the three limits, and raises the alarm. `CallBudgetTest.iteratesAConcurrentSetOfIdentityHashesInOneOrder`, `iteratesATableOfIdentityHashesInOneOrder` and
`takesEqualStepsInALibraryTableWithEnumKeys` were expected to fail.

## Attempts that failed

| what was built | result |
| --- | --- |
| Each `hashCode` call in Guava was replaced with one that hashes an enum by its name. | `Enum.hashCode` is final, so the JDK's sets keep the real hash, and equal sets got different hashes. A `HashSet` with `Set.of(X, Y)` no longer contained `ImmutableSet.of(X, Y)`. That is a wrong answer in every call. |
| The JDK's mutable hash tables were replaced with ones in insertion order. | Counts were equal, but [stored keys changed](upgrade-reorders-stored-keys.md), and so did [serialized class names](substituted-map-makes-record-unreadable.md). A table that keeps the JDK's order for value hashes alone would still be another class. |
| The reset refilled the JDK's collections through their methods, and ignored its formats and calendars. | It [emptied a constant table](load-empties-constant-table.md), and [left objects half reset](partial-reset-gives-wrong-answer.md). |
| A new class loader after each checkpoint | Counts were equal. With checkpoints in quick succession the next call waited 0.6 to 6.7 s for Jackson, at a load of 180. It remains for applications that cannot be restored. |

No agreement on a rejection can replace equal counts. A member that ends a call within the limit answers at once, and with 2 hostile members that
is a result. The others cannot tell that member from one that has crashed, so they must finish the call whatever it takes, or may contradict the result.

## Options that failed, on paper

| option | why not |
| --- | --- |
| No steps in any replicated limit | One request could take 256 times 25,000,000 steps. |
| Price each call at a declared limit | An application that declares none would get 3 calls in a burst and 5 a second, against the promised 50,000. |
| At most 4 calls in a request | The window of a session is then 16 calls, and nothing bounds an entry or a hostile proposer. |
| Agree on each refusal | A member that stays under the limit has already answered, and with 2 hostile ones that is enough for the client. Only all 7 could refuse safely. |
| Coarser units | Any unit has a boundary, and the work below one unit is free. |
| Constant identity hashes (`-XX:hashCode=2`) | It makes the replica's and the JDK's own tables linear. |

**Outcome.** Fixed by [verified execution](../worker-process.md). Steps are no longer part of the state, and no member answers before 4 agree on the effects. If the members
split over a step limit, one outcome is committed for all. `VerifiedExecutionIT` runs the case "identity hashes".
