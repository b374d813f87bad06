# At 64 kbit/s, a gateway with many alarm addresses never completed its interrogation after a reconnection

**Status.** Fixed for a reconnection. It is open that a new process can exceed `t1` on its first connections.

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** With 6,000 alarm addresses, each new connection ended at the outstation's `t1`: 8 times in 200 s. The last point never became good.

**Cause.** Each frame waited for the stored values of its points, and 12 such frames took over 15 s. Each connection started again at the first point.

**Fix.** The gateway remembers the alarm points that were interrogated, and reads them before its next connection interrogates. The same case then had no
timeout, and a frame waited at most 9.9 s. A new process knows no points, but learns at least `k` further frames on each connection.
After a restart, the same case had two timeouts, and the third connection stayed up.

**Cost.** After a reconnection, the interrogation starts later by the time of those reads. Reported changes wait for one page of them at most.

**Why the rest is open.** Reading all stored points first would delay every takeover's interrogation. That was not built.

**Test.** `GatewayTakeoverTest.readsStoredAlarmPointsBeforeInterrogatingAfterReconnection`. Expected to fail:
`readsStoredAlarmPointsBeforeInterrogatingAfterRestart`.
