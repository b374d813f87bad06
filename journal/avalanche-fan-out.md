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

## Later runs

These have the [steady window](steady-window.md) and the [changes for reconnection](reconnection.md), but not `be189045`. Each is one run on 32 cores.

| run | result, ms |
| --- | --- |
| all of `grid-shard.toml`; its cores waited 117 s in all for other guests | 29 late commands, up to 419; alarms answered within 1,246, and delivered within 1,760. Outside the avalanche's 2 s, 1 message was late, just after the clients' outage, and none after the site's return. |
| `cut-workload 150` | 7 late commands, up to 307; alarms within 6,513 |
| 800 clients in one JVM on 8 cores, and one shard on 24, for two steps of 6 s at 20,000 messages/s without each first second | none late; p50 38 and 23, p99 104 and 95. `000ff0d9` had 0 and 1.1% late, with p50 53 and 81, and p99 115 and 202. |

Two runs of the cut at `eaff07ae` had 14 and 1 late commands, of at most 353 and 332 ms, and alarms within 2,288 and 1,994 ms. Their cores waited 31 and 12 s in all for other guests.
`cell-fleet-load.toml` did not start on that machine: its 4,150 clients exceeded the limit on one process's descriptors.

**A follower that stops reading** delayed nobody in one smaller run, on 10 cores with 6 followers. A `gridcast watch` of all alarms, with the identity that also sent the commands, read one avalanche of 8,000 alarms and was suspended for the next.
The slowest command took 126 ms and then 110, and the slowest alarm 601 and then 518.

**What stands in the way.** In the avalanche's second, one machine runs the cell, the links (3.7 cores) and all followers (2.5 to 4, and 2.5 for their collector). The 5 active ordering threads then wait for a core for 40 to 50% of their running time,
and the median command takes 145 to 185 ms where it takes 107 with 2 followers. Longer commits also slow the gate's window, so the alarms' answers alone take 1.2 to 1.8 s.
Links that use CUBIC were not measured. At 30 ms and 0.5% loss it carries about 0.8 MB/s on a connection (calculated), and a follower needs 2.5 MB from each member.
