# The switch to the LSM store is built, and postponed

Commit `006ce1d5` runs replicas on the [LSM store](lsm-store.md), with compaction by vote, sealed files, the conversion of released state, a cache for hot scans, and no B+tree.
`9cb852ff` removes all of that again, so `git revert 9cb852ff` restores it, with its entries `lsm-switch.md` and `sealed-files.md`.

**What held there.** 1,600 seeds, a recorded history of 550,799 calls under 19 faults, and every process test but one assertion on an upgraded line, which has been corrected since.
On a busy machine, in one run each, a scattered message wrote 5.3 KB, and a rebuild of 1.1 GB at 2,500 scattered messages a second took 4.7 s.

**Why it is not in the product.**

| finding | evidence |
| --- | --- |
| A forced start from 3 disks can lack a compaction record, and its truncation can then discard confirmed messages that those disks hold. | `missingCheckpointIsComputedAgainWithoutLoss` fails; the discarding is from reading the source. |
| A slow joiner keeps moving to newer checkpoints. | With 300 ms of delay under load, the median admission over 8 seeds is 9.7 s, against 1.3 s. |
| Loading is slower, and `live-4gb.toml` has no result. | 637 s against 429 s, one run each. It was not profiled. |
| A burst of 8,300 scattered messages a second is late. | Commands took at most 122 ms, but 85% of the other messages were late. |
| `keepsTheMedianWhenProposersRaiseTheirDelaySlowly` fails. | With other seeds it also misses its limit on the B+tree. |
| Long scattered scans and scans from the device are slower. | 1.6 to 2 times |

One change there does not depend on the store: `b488338b` keeps a client's links and lease requests from congesting a link of 64 kbit/s. Without it,
`receivesOneCopyOfLargeEventsAt64Kbit` passes with only 3 of 28 seeds. It has had no review, so it waits with the rest.
