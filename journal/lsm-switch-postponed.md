# The switch to the LSM store was postponed once

Commit `006ce1d5` runs replicas on the [LSM store](lsm-store.md), with compaction by vote, sealed files, the conversion of released state, a cache for hot scans, and no B+tree.
`9cb852ff` removed all of that again, for the reasons below. It was restored when shards were built on it: see [the switch](lsm-switch.md) and [sealed files](sealed-files.md).

**What held there.** 1,600 seeds, a recorded history of 550,799 calls under 19 faults, and every process test but one assertion on an upgraded line, which has been corrected since.
On a busy machine, in one run each, a scattered message wrote 5.3 KB, and a rebuild of 1.1 GB at 2,500 scattered messages a second took 4.7 s.

**Why it was taken out.**

| finding | evidence |
| --- | --- |
| A forced start from 3 disks can lack a compaction record, and its truncation can then discard confirmed messages that those disks hold. | `missingCheckpointIsComputedAgainWithoutLoss` fails; the discarding is from reading the source. |
| A slow joiner keeps moving to newer checkpoints. | With 300 ms of delay under load, the median admission over 8 seeds is 9.7 s, against 1.3 s. |
| Loading is slower, and `live-4gb.toml` has no result. | 637 s against 429 s, one run each. It was not profiled. |
| A burst of 8,300 scattered messages a second is late. | Commands took at most 122 ms, but 85% of the other messages were late. |
| `keepsTheMedianWhenProposersRaiseTheirDelaySlowly` fails. | With other seeds it also misses its limit on the B+tree. |
| Long scattered scans and scans from the device are slower. | 1.6 to 2 times |

One change there does not depend on the store: `b488338b` keeps a client's links and lease requests from congesting a link of 64 kbit/s. Without it,
`receivesOneCopyOfLargeEventsAt64Kbit` passes with only 3 of 28 seeds. It had had no review, so it waited with the rest.

**Measured while it was out.**

| run | result |
| --- | --- |
| `live-4gb.toml` with 3 GiB, `62836b35`, one run on a quiet machine | 0 of 85,778 late; p50 6.8 ms, p99 34 ms; longest rebuild 4.85 s; 338 MiB a replica; loading took 480 s. The B+tree had 52,687 late and a rebuild of 128 s, with 4 GiB. |
| `attack.toml`, `6862312a` alternated with 0.3.0, beside other guests | late 3,172, 0 and 5,191 against 2,902, 619 and 0; p99 196, 87 and 241 ms against 195, 105 and 74; 6.0 to 6.5 ms of CPU a message in both |
