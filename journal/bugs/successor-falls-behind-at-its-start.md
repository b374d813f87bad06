# A successor can be restarted as soon as it joins

**This bug is open.**

**Found by.** The benchmark, once in about 50 rebuilds on separate machines.

**How it shows.** The audit log has `DOWN:FELL_BEHIND` 0.18 s after a successor's `JOINING`. The next incarnation succeeds, so the rebuild takes about a second longer.
The predecessor serves meanwhile, and no message was late. The benchmark reports `correct_member_restarted`.

**Cause.** Not established. The wormhole keeps entries back to the older of two checkpoints. Presumably checkpoints committed before the starting replica had read the
thousands of entries that follow its own.

**Test.** None: it has not been reproduced.
