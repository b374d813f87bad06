# One client's large writes force loads of the application and stall all clients

**Status.** Open.

**Found by.** An independent tester (a model).

**How it shows.** The jar has Jackson, Guava and Bouncy Castle. One console writes 300 rows of 64 KiB a second, within its limits, and another sends 50 small
updates a second. In two runs, 750 and 671 of its 750 updates took over 200 ms, the slowest 7,498 and 5,636 ms, and the group was `degraded` with 4 active members.
None was late before the writer started (slowest 41 ms), without the libraries (19 ms), or with Jackson alone (63 ms).

**Cause.** `Executor` takes a checkpoint for every 12 MiB written, here every 0.6 s. An application that cannot be reset in place is loaded again after each.
A load takes longer than that interval, so `MeteredApplication.runCall` waits for it on the applying thread. Only a rejected call is charged for a load, so
nothing slows the writer. The figures predate [the second load while reads are predicted](bug-read-ahead-cache-exhausts-heap.md), which can add to the stall.

**Proposed fix, not tried.** If the application cannot be reset in place, price each written byte at its share of a load
(`CLASS_LOAD_NANOS * classCount / MAX_UNSAVED_BYTES`), and likewise for `MAX_REPLAY_BYTES` and the entry limit. The price must be equal at all replicas, so it
must derive from the image and not from a reset's result.

**Test.** `WorkLimitsTest.chargesAWriterForTheLoadThatItsCheckpointForces`, which is expected to fail.
