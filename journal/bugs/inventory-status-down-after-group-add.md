# `status --inventory` called a healthy cell down after `group add`

Found by an independent tester (a model). After `group add`, `status --inventory` and that dashboard listed all 7 hosts as down.

**Cause.** `RemoteHosts` recognised a host's answer by its groups, and took the expected ones from the inventory, which lacks added groups.

**Fix.** A host appends a second message, `HostDetails`, with its cell and slot, and the reader checks those. A reader of 0.4.0 ignores the message. Of a host that sends none, only the slot is checked.
Deriving the cell from the initial groups was rejected: appending a cell to the inventory changes that rule.

**The same mistake elsewhere.** The dashboard listed a silent cell's groups from the inventory, and now from the last answer. The merge took the groups from any host, also one that was cut off,
and now prefers one with a coordinator. `status --inventory --json` printed relative directories, and now null.

`plan --inventory` also knows only the initial groups, and is unchanged: it reads one file, and needs no deployment. `group add` and `group move` check the real placement themselves.

**Tests.** `GrowthTest.inventoryStatusListsAddedGroupWithoutDirectories`, `groupsComeFromHostWithCurrentLog` and `dashboardListsAddedGroupAndEarlierEventsWhileNoWormholeAnswers`, which failed before.
