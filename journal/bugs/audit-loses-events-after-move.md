# `audit` lost a group's earlier events after a move

Found by an independent tester (a model). After `group move`, `audit --group G` listed none of the group's 19 earlier events, and the dashboard's past events named the wrong groups.

**Cause.** An event names only its shard, since the wormhole knows no groups. Both readers resolved it with the current placement.

**Fix.** A placement has only each group's last change, so the host keeps all changes in `state/placement-history`, and `PlacementHistory` resolves a shard at the event's time.
The time of a change is the version of the placement that routed the group, which is the administrator's clock. It is equal on all hosts, and a host's own clock would be wrong for one that was down.
An event of a shard without groups is printed with the group null, and counted in `audit_events_total`, so that its exclusions fire the alert.

**Cost.** One new file, of at most 10,000 lines. An error of the administrator's clock shifts the boundary. For a move under 0.4.0, or while the host was down, the boundary is the move's start,
and of several such moves of one group only the last is known.

**Tests.** `PlacementHistoryTest`, `HostPlacementTest.recordsEachMoveOfAGroup`, `GrowthTest.metricsCountExclusionInShardWithoutGroups` and `dashboardListsAddedGroupAndEarlierEventsWhileNoWormholeAnswers`.
