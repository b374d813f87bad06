# The dashboard listed outages that it had only failed to observe

Found by an independent tester (a model). Fixed.

| case | it listed | cause | fix |
| --- | --- | --- | --- |
| `dev` was stopped for 12 s, and the cell served | an outage of 13.7 s | A host took each gap in its own record for a time without a coordinator. | Only a gap between two processes counts, since the wormhole ends with its launcher. A pause of 4 launchers is listed as `unobserved`. |
| The dashboard was stopped | an outage of 1 s | Its samples had aged, and no answer counted as an outage. | After a pause it waits for new answers. A cell without any answer is `unobserved`, and the hosts' records show afterwards whether it served. |
| A clean first start | 13 failures | A slot that has never run is not active. | An incident that only waited for the first start of its cell, shard or slot is dropped at its end. |

**What failed.** Judging by the status alone passed its test, and listed 8 events on a real cell: a first incarnation is down until it joins, as after a crash. So each observer remembers what has served.

**Considered.** Recording nothing before the first start. A host that never comes would then have no entry, and its alarm no duration.

**Cost.** If all hosts are frozen, the outage is listed as `unobserved`.

**Tests.** `HistoryTest.listsPauseOfAllLaunchersAsUnobserved` and `listsNothingOfAFirstStartButALaterOutage`; `DashboardTest.browserTellsOneCellsOutageFromAnotherThatWasNotObserved`, in Chromium with 3 cells; `MonitoringIT`, which stops both processes.
