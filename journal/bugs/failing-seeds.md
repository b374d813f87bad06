# Simulator seeds that fail

**This bug is open.** Of 88,000 seeds, 18 failed. [The independent check](../independent-audit.md) has each range's commit; a seed replays only on that commit.

| seeds | failure |
| --- | --- |
| 16660, with `--timers --verified` | A correct console's subscription is denied. |
| 68055, with `--timers --extended` | After a power failure, an event has the right payload, and an expiry 120 ms before the reference's. Both had passed. |
| 73468 | The agreed time leads the true time by 8 s. |
| 60652 | An exclusion is not justified. |
| 60917, and 7 with `--restore`, such as 13926 | The cell does not converge. |
| 6, such as 57521 with `--verified` | A damaged pack index throws an unexpected type of exception. `ac9d3008` reports it as damage. |

**Cause.** Not established, except for the last row.

**Test.** None for the open rows.
