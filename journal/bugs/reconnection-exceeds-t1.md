# At 64 kbit/s, a gateway with many alarm addresses never completed its interrogation after a reconnection

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** With 6,000 alarm addresses, each new connection ended at the outstation's `t1`: 8 times in 200 s. The last point never became good.

**Cause.** Each frame waited for the stored values of its points, and 12 such frames took over 15 s. Each connection started again at the first point.

**Fix.** The gateway remembers the alarm points that were interrogated, and reads them before its next connection interrogates. A frame then waited at most
9.9 s. A new process knows no points, and still had two timeouts. With over 512 alarm addresses, `AlarmPointScanner` now reads the stored ones first, for as
long as a page takes over 0.25 s. After a restart, the same case then had no timeout, and a frame waited at most 10.9 s.

**Cost.** The first interrogation starts later by the time of those reads: on a fast link, one page for a new process. They delay reported changes:
[prefetch-delays-reported-trip](prefetch-delays-reported-trip.md).
The grid application has the further query `ListStoredReadings`.

**Test.** `GatewayTakeoverTest.readsStoredAlarmPointsBeforeInterrogatingAfterReconnection` and `readsStoredAlarmPointsBeforeInterrogatingAfterRestart`;
`AlarmPointScannerTest`.
