# The dashboard's history was false after a restart, and vanished in an outage

Found by an independent tester (a model), in a browser. After the dashboard's restart, outages of 30 s read "2s". While no wormhole answered, every rebuild and exclusion vanished.

**Causes.** One host cannot tell an outage from its own isolation, so hosts recorded only the final election. The history of a host without a status was dropped whole, and its endpoint sent none.

**Fix.** Each host records when it did not see its wormhole follow a coordinator, and `CellOutages` lists the times at which that held for 4 hosts.
A host keeps its incidents through a restart, and counts the time since its last observation as such a period. An incident that ended unobserved ends at the last observation.
An incident that was active at the dashboard's start, and that no host has dated, reads "at least". Of a silent host, only the active incidents are dropped, and `/history` answers without the wormhole.

**Cost.** A host rewrites one small file every 2 s, without a sync. A forward step of over 4 s in the clocks of 4 hosts at once is listed as an outage.

**Tests.** `HistoryTest.listsWholeOutageAfterDashboardRestart`, `listsOutageInWhichAllHostsRestarted`, `marksOutageThatBeganBeforeDashboardStarted` and `keepsEventsWhileNoWormholeAnswers`, which failed before.
