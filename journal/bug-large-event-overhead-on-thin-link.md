# On a thin link, events of 64 KiB cost more than their size plus 5%

Found by an independent tester (a model). It is what remains of [a stall](bug-thin-link-large-alarms-stall.md).

**Symptom.** It is open. With real TCP at 64 kbit/s, 4 such events cost 1.3 to 1.4 times their size. The simulator's link is
the worst case: all connections share one unbounded FIFO queue, which keeps the bytes of a closed connection. There it is
much worse:

| rate | events | received bytes, over their size | time |
| --- | --- | --- | --- |
| 64 kbit/s | 1 | 16 | 132 s |
| 64 kbit/s | 4 | 9 so far | unfinished after 300 s |
| 128 kbit/s | 4 | 3.4 (12 in release 0.2.0) | 57 s (194 s) |
| 256 kbit/s | 4 | 1.06, with the idle traffic | 9 s |

**Cause.** With real TCP, the lease lapses behind each copy, and the client dials the second endpoints. The cause of the
simulator's further copies was not traced.

**Tried.** Nothing beyond the fix of the stall.

**Test.** `ThinLinkScenarioTest.largeEventsCostTheirSizePlusFivePercent`, which is expected to fail at 64 and 128 kbit/s.
