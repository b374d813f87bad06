# Why expensive clients made messages late

## Problem

`containment.toml` had about 200 late messages, overdue rebuilds and 300 MB/s of traffic, far above what its clients' budgets allow.

## Causes

The first two were measured with one group of `expensive-client.toml`, and all 7 hosts on one 8-core machine. One run each.

| cause | how it was found | change | gain |
| --- | --- | --- | --- |
| A replica that had not yet read a session's link sent the reply to all 30 links of the client. | counting sent bytes by caller | a reply goes to one link | 76 to 13 MB/s |
| Work is priced after applying, and by then every session's window was admitted. | the trace: 500 ms between commit and apply | debt for work delays admitted requests again | 134 to 61 late, all at the attack's start |
| Reopening a session fetched a stored reply again, outside the limit on work. | reading the code | it is charged as work | in the simulator, 200 large replies a second fell to at most 70 |
| A joiner spent 3 s of its 5 s deadline at half a CPU share, beside replicas that spin. | small rebuilds rose from 1.7 to 3.6 s when `exhaust_host` began | no background phase if the deadline is below 15 s | not measured alone |
| The attackers ran in the generator's JVM, with 630 handshakes a group at real-time priority. | messages of other groups were late, with no slow commit | they run in JVMs of their own | not measured alone |

**Wrong guess:** that resent requests caused most of the traffic. Once a replica no longer answered them twice, one group still sent 76 to 108 MB/s.

## Result

`containment.toml` in full. Only the last two rows have all five changes. Rebuilds of evading replicas are left out.

| machines | late of 149,614 | p99 / max ms | overdue rebuilds | longest rebuild s | MB/s |
| --- | --- | --- | --- | --- | --- |
| one, saturated, also by other work | 401 | 109 / 623 | 10 | 8.4 | 75 |
| 7 hosts of 8 cores | 4 | 47 / 213 | 0 | 3.3 | 71 |
| the same, with the replicas' handshake threads at nice 4 | 0 | 45 / 189 | 0 | 3.1 | 72 |

The last run passed, but its change was not kept: the worst p99 in the attack's first 5 s was 131 ms against 133, so the pass is within the noise.
**That start has no margin.** Three clients spend their bursts at once, on code that is not yet compiled, while the host's
cores are contended. A smaller burst for a client without history is the next thing to try.
