# A resumed stream never ended an earlier `unreachable`

Found by an independent tester (a model), from reading. Reproduced with a scripted shard, through `serve`, `watch --groups` and `FleetClient`.

**Symptom.** A consumer got `unreachable`, reconnected with its cursor, and showed the group as down for good.

**Cause.** Only the subscription knew which outages it had reported.

**Fix.** The cursor lists those groups, and a resumed subscription reports `reachable` once such a group has answered its probe. It repeats `unreachable` if the outage lasts.
Reporting every group at each resumption would need no state, but would give 300 lines to consumers that expect none.

**Cost.** 4 bytes in the cursor for each unreachable group. Release 0.4.0 cannot read such a cursor. All others are unchanged.

**Test.** `StreamInterfacesTest.resumedStreamEndsTheOutageOfItsCursorOnceTheGroupAnswers`.
