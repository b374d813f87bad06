# A successor can be restarted as soon as it joins

**This bug is open.**

**Found by.** The benchmark, once in about 50 rebuilds on separate machines.

**How it shows.** The audit log has `DOWN:FELL_BEHIND` 0.18 s after a successor's `JOINING`. The next incarnation succeeds, so the rebuild takes about a second longer.
The predecessor serves meanwhile, and no message was late. The benchmark reports `correct_member_restarted`.

**Cause.** Not established. The wormhole keeps entries back to the older of two checkpoints. Presumably checkpoints committed before the starting replica had read the
thousands of entries that follow its own.

**Fix to try.** The wormhole could keep a joiner's undelivered entries beyond the second checkpoint, up to a bound. That adds to the trusted code, for one second of a rare rebuild.

**Test.** `RebuildTest.successorOutlastsABurstOfCheckpointsAtItsStart` is expected to fail. It shows the presumed cause on simulated hosts.
