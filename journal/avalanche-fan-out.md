# One whole copy of an avalanche's alarms

**Problem.** In `grid-shard.toml` alarms took [seconds](avalanche-window.md) to reach 30 followers, and the cause was not traced.

## The instrument was the first bottleneck

With 2 followers, the same cut had no late command, and its slowest alarm took 739 ms. With 30, a thread of the emulated links ran 93 to 98% of the time, and `ss` showed a round trip of 148 ms on links of 30.
Such a thread also runs the receiver's TCP, and the writes that an acknowledgement releases. Four threads served all clients. Each host now has one for each direction.

## Pages

Four whole copies and 3 digests are about 1,270 bytes an alarm, and one copy with 6 digests 550 (calculated). A follower now names one main source and 3 spare ones.
A spare source sends whole events up to 1,000 a second, and digests beyond. It decides that itself, since the follower would need a round trip. So ordinary alarms still need no timeout.

The price is paid in an avalanche: a silent main source is replaced after 100 ms, and one that advances slowly after 300. The timeouts double, so a failed source and two liars in a row cost 700 ms, once: the follower keeps the correct one.

Each row has single runs of `experiments/avalanche/cut-workload` on an otherwise idle machine of 32 cores. Times are in milliseconds.

| links' threads | whole copies | late commands of 810 | from commit to follower: the median subscription's slowest alarm | slowest alarm's answer | slowest alarm |
| --- | --- | --- | --- | --- | --- |
| 4 | 4 | 48 | 4,421 | 1,287 | 6,611 |
| 4 | always 1 (a probe) | 17 | 1,016 | 1,267 | 2,503 |
| 14 | 4 | 11 | 728 | 1,452 | 2,039 |
| 14 | 1 while busy | 7; 10 | 362; 451 | 1,607; 1,790 | 1,812; 2,014 |

**Not built.** An erasure code needs no timeout, but 7 thirds of an event and their digests are 920 bytes. A digest for a whole page needs equal boundaries at all members.
