# A host with a slow log disk stayed behind the cell log

**Found by.** The simulator, in the seeds 9400142 and 9400709 at commit 86033c54, and 33065, 53021, 60917, 63686 and 83069 at ed36de5c. An independent tester (a model) reproduced it on a real cell.

**How it showed.** With syncs of 1 s and 300 records a second, the host installed a snapshot every 20 s, and lost its correct replica. A recovery of missing data waited for it without end.

**Cause.** There were two limits. The coordinator sent at most 128 records beyond a follower's last sync. And it dropped old records while the follower installed a snapshot, so that another snapshot followed.

**Fix.** A follower that acknowledges a whole window without having synced any of it gets a larger one, up to 4,096 records. A loss resets it. The coordinator retains the records that an answering follower
needs, up to 16,384. No frame or stored format has changed. A host whose sync hangs now reports itself as not current, which its lag used to show.

**Cost.** Up to 20 MB of the coordinator's heap, while a follower lags.

**What failed.** An earlier attempt changed every follower's window, together with the backoff, and failed 10 of 514 simulator tests. A window of 4,096 alone left 4 of the 5 seeds failing.

**Test.** `SlowLogDiskTest` has one case for each limit.
