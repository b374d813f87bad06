# Restored cell logs under 0.2 s old erased confirmed writes

**Found by.** Reading, when the watermark was added. An independent tester (a model) reproduced it.

**How it showed.** All 7 logs were replaced by copies from 0.17 s before a kill. The cell started `healthy`, and 86
confirmed writes were gone.

**Cause.** The watermark of committed records is written every 0.2 s, and nothing else compared the logs with the
replicas.

**Fix.** After each sync of the log, and before its acknowledgement, a host also syncs its last position to
`replicas/watermark`. A committed record is then named on 4 hosts. A cold start waits if a participant had synced a
record that the best log lacks, unless 4 participants with complete logs show that it never committed. That also covers
a last write that was destroyed whole on every host that had it, and a stop by SIGKILL.

**Cost.** Each write to the log takes two syncs in sequence. `CommitBenchmark` with 10 groups at 830 batches/s, 7
wormholes on one 32-core machine, 3 alternating runs: the median commit rose from 2.33, 2.34 and 2.45 ms to 2.72, 2.85
and 5.39 ms, and p99 from 5.6 to 6.2 ms to 6.2, 6.5 and 29 ms. The last run waited 13 s for its machine's CPUs. CPU per
commit rose by a fifth. Where 4 disks are slow, their delay counts twice. A log with a disk of its own now also waits for the replicas' disk.
Probes grew by 24 bytes.

**Test.** `LogDamageTest.waitsOnlyIfEveryLogLacksACommitAfterARestore` and
`waitsIfTheLastWriteOfACommitIsDestroyedOnEveryHostThatHadIt`, and
`HostFaultTest.recognizesRestoredLogsWithoutThePeriodicWatermark` on processes.

| option | outcome |
| --- | --- |
| Replicas store their last commit | Rejected: they are untrusted, so 2 of them could keep a cell from starting. |
| Write the committed index to the page cache before each delivery | Rejected: a power failure loses it, and the event loop would wait for a disk. |
| Write the position before or beside the log, and share its sync | Rejected: an ordinary power failure then looks like a rollback on all hosts. |
| Write it after the log's sync (chosen) | Only evidence that follows the write and precedes the confirmation separates the two cases. |

The simulator checks the rule against false alarms, but charges no time for the second sync. With a full sync's time for it,
two latency scenarios passed their limits: p99 was 10.4 ms against 10 under `FORGE`, and a burst under slow censors took 45 ms.
Its latencies are therefore too low by about one sync.
