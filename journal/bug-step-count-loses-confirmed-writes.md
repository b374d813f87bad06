# Step counts that differed between replicas withdrew confirmed writes

**Found by.** An independent tester (a model).

**How it showed.** With no fault, 40 increments were confirmed and the counter then read 13. The application searched a `Set.of` of a cheap and an
expensive check. The 3 members with the cheap order applied all calls and answered. The other 4 refused most as `not applied`, and committed the
checkpoint. Single calls that searched a larger set made checkpoints differ without any refusal.

**Cause.** The ledger held step counts in units of 5,000,000, was part of the checkpoint, and decided refusals. A count is no function of the log:
it depends on iteration order and on caches.

**Fix.** Four parts.

- No step count is stored. Debts for steps are kept in memory and end at each checkpoint, so a count matters only if it takes a sender past
  120 ms, an entry past 200 ms or a call past its budget.
- The order is equal. In the jar, `HashMap`, `HashSet`, `Set.of`, `Map.of` and the collectors keep the insertion order, and parallel streams are sequential.
- Caches do not count. A call above its share of 2,000,000 steps is run again, and only the second count is replicated. A member that stays
  within the share on an empty cache does so on a full one. A call that the budget aborts has a fixed price.
- If 3 members contradict a committed checkpoint nevertheless, the whole cell raises `diverged` and writes an audit line. The alarm stays until
  the group gets another version of the application. Before, each of the 3 hosts had a warning for 5 minutes, and the others said `healthy`.

**Cost.** An expensive call takes twice the time, so a burst of them gets half as far before `not applied`. A sender's debt for steps is forgiven at
each checkpoint. A `HashMap` iterates in another order than before, and takes 8 more bytes for each entry.

**Test.** `WorkLimitsTest.storesNoStepCountInACheckpoint` and `refusesTheSameCallsWithAnEmptyAndAFullCache`, the case `orders` of `CallBudgetTest`, and
`DivergenceScenarioTest.reportsThreeMembersThatContradictACheckpointUntilTheVersionChanges`.

## What is still open

A count can still differ if the application breaks the manual's rule on identity hashes in a table that the instrumenter does not replace, or
if a cache does not settle after one run. With Jackson, the second and third run of one call of about
1,000,000 steps differed by up to 1.4%, so a member that was just rebuilt can refuse another call of a burst than the rest. A jar that an earlier release instrumented has no
ordered tables until its image is built again. The difference then decides a result only at one of the three limits, and raises the alarm.
`CallBudgetTest.iteratesAConcurrentSetOfIdentityHashesInOneOrder` is expected to fail.

## Options that failed, on paper

| option | why not |
| --- | --- |
| No steps in any replicated limit | One request could take 256 times 25,000,000 steps. |
| Price each call at a declared limit | An application that declares none would get 3 calls in a burst and 5 a second, against the promised 50,000. |
| At most 4 calls in a request | The window of a session is then 16 calls, and nothing bounds an entry or a hostile proposer. |
| Agree on each refusal | A member that stays under the limit has already answered, and with 2 hostile ones that is enough for the client. Only all 7 could refuse safely. |
| Coarser units | Any unit has a boundary, and the work below one unit is free. |
| Constant identity hashes (`-XX:hashCode=2`) | It makes the replica's and the JDK's own tables linear. |
