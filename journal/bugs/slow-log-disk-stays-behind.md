# A host with a very slow log disk stays behind the cell log

**Open.** It has no test yet. At commit 86033c54, `gridcast simulate --restore --replay SEED` shows it for 2 of the 1,000 seeds from 9400001. In both, every sync
of one host's log takes 0.25 to 1 s. Neither lost data or gave a wrong answer.

| seed | effect |
| --- | --- |
| 9400142 | Host 3 installed 25 snapshots and never caught up. The operator's recovery of missing data did not finish. We infer that it waited for that host's replicas. |
| 9400709 | Host 0 did not start a successor for 3 s after a burst of records, and its correct replica was excluded as silent. We infer that the host was behind. |

**Cause**, traced in the first seed. The coordinator drops old records even while a follower installs its snapshot. Sending and writing one took about 6 s, and the 256 records
that it retains with the simulator's small segments lasted 3 to 4 s. With the default segments it retains at least 4,096.

Writing takes 4 syncs, so at least 2 s went into sending 90 kB. The likely reason is that a follower drops each chunk that arrives out of order, and gets it again only with the next heartbeat.
Both rules are older than the simplification of the log.

**Fixes to try.** Retain the records after a snapshot in transit, within a bound on memory, and accept chunks in any order. Until then, stop the host that `HOST_UNREACHABLE` names.

**An attempt.** The coordinator's window advances only with a follower's syncs, and records are dropped while a snapshot is installed. An early form of a change to both passed the two seeds.
Its last form, together with a change of the backoff, failed 10 of 514 simulator tests, so neither was kept.
