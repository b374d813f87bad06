# A host with a hung disk reported an old status as current

**Found by.** An independent tester (a model).

**How it showed.** It said `healthy` while the others said `unavailable`, and its metric suppressed the critical alert.

**Cause.** A follower gets no record beyond 128 past its last sync, and ignored how far the coordinator's commit index
had moved on.

**Fix.** That index counts as a known record in the check of [a stalled
log](status-healthy-while-log-disks-hang.md). That also covers a host that can receive but not send.

**Cost.** A host that needs over 3 s to catch up raises an alarm meanwhile.

**Test.** `HungDiskTest.hostWithAHungDiskIsNotCurrentAndDelaysNoPin` and
`hostThatCannotSendIsNotCurrentUntilItHasCaughtUp`.
