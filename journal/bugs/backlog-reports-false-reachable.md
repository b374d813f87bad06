# A backlog made a group that commits nothing look reachable

Found by an independent tester (a model). Fixed.

**Symptom.** With 4 of 7 replicas suspended, a historian read old events through `serve`. A display on the same `serve` got `reachable`, and `GET /v1/groups` answered 200. A steady backlog also suppressed `unreachable`.

**Cause.** [The probe](unreachable-comes-late.md) took every delivered event as an answer, and all streams of a process share it. But 3 members serve old events without a quorum.

**Fix.** An event counts only if it is certainly under 1 s old by the agreed time. A group whose events are older is read like an idle one.

**Cost.** A follower that is behind sends the reads of an idle one, at most 10 a second. If its link holds a read's answer behind 2 s of old events, it reported `unreachable` until that arrived, [which is fixed](backlog-reports-false-unreachable.md).

**Tests.** `StreamInterfacesTest.backlogNeitherHidesNorEndsAnOutage`, for `FleetClient`, `watch --groups` and `serve`, and the script `fixes-of-clients/backlog-reports-false-reachable`. Both failed before.
