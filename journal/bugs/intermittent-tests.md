# Tests that failed now and then

**Found by.** The developers (models), in earlier runs of all tests. The first two rows came from later ones.

| test | cause | fix | shown by |
| --- | --- | --- | --- |
| `HandoverTest`, capped link | The coordinator's full queue dropped its pings for a second, and only a ping updated the peers' loss figures. 2 of 24 seeds took 2.1 s against a limit of 2 s. | A host that gets frames but no ping for 500 ms reports the link as lossy. 80 seeds take at most 1.9 s. | that test, unchanged |
| `overloadOfAllHostsProvokesNoElection` | It passed only at some start times. | See [its bug](needless-elections.md). | |
| `RolloutIT` (F12) | Not known: its one failure, at a pin, left no message. Three possible causes follow. | | |
| | `image pin`, `rebuild` and `replay` took one status, with a timeout of 1 s, and failed if it showed no coordinator. | They wait up to 15 s for one. | `OrderDuringElectionIT`, seen failing |
| | The trial of an image was killed after 60 s. It needs 8 s of CPU, and took 42 s on a core with 9 busy loops. | 150 s, and the error names the timeout. | `CacheTrainingTest`, for the message |
| | The tests started a cell again while the killed processes could still hold their locks and ports. | `Installation.Run.close` waits for their exits. | from reading |
| `AdminServerTest` (F12) | The JVM's compiler opened files, and so freed a descriptor. | The earlier edits were read again and stand: a pending connection and no compiler. No assertion was loosened. | |
| `heapAndDiskStopGrowingUnderSteadyLoad` (F13) | It compared two samples of a heap that varies between 121 and 248 kB, with a limit of 1.5. | It compares the means of rounds 9 to 16 and 29 to 36, with the same limit. A leak of 1/27 of the heap a round fails it; before, 1/24. | |
| `WideAreaAttackTest`, burst (F13) | None now: 5 seeds take 126 to 146 ms against 200. | Unchanged. | |
| `TransportLimitsTest`, the input limit | It kept no reference to its `SSLSocket`s, and JDK 17 closes one in its finalizer. The frames of 16 MiB caused a collection, so another link closed first. | The sockets stay reachable until the test ends. | 4 of 16 runs with the serial collector before, 0 of 24 after |
| `FileTamperingTest`, the owner after a restart | It required root as the owner of a file that the successor had deleted. By reading, `seal.pl` returns that to the predecessor while its directory exists. | Only a deleted file may have the predecessor as its owner. A second reader found that this could check no file in use, as in 7 of 8 runs, so the test adds a sealed file before the restart. | It failed once in CI, and not again. In 9 of 9 runs the successor had deleted a sealed file by then. |
| `ineffective_fault` in the demo (F14) | Not reproduced: 4 of 4 runs passed on 2 cores of a machine with a load average near 90. | None. | |

**Tried and failed.** To make `RolloutIT` fail: it passed at a load average near 90, as did 100 trial runs on 2 shared cores, and 3 orders from a
command with a sixth of a core.

**Not reached.** Attackers that were idle for 6 to 35 s on saturated hosts, and `exhaust_host`, whose caps stay below the kill limits (F14). No test runs either.

**Cost.** An order to a cell that is down fails after 15 s, not at once. An application that hangs in its trial is refused after 150 s.
