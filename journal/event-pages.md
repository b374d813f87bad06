# Pages of events, and commands in an avalanche

**Problem.** With 32,000 alarms in a second and 30 followers, commands took 1.8 s and alarms 3 s (12 cores, 3 runs). Each replica encoded each event for each follower, for 0.6 µs, and a client decoded and hashed
7 copies, for 10 µs. A follower's replies waited behind those events. [The I/O threads' entry](io-threads.md#measurements) has the result: commands within 92 ms and alarms within 152 ms once the code is compiled, on 32 cores.

## Pages

A page holds the frames that a subscription would otherwise get singly: events, their digests, and runs of excluded events. `PageCache` shares it between the followers with one filter and mode.

| choice | instead of | why |
| --- | --- | --- |
| A digest for each event | one for a page's range | Members divide a stream differently, so a range's digest needs bytes from before and after the client's position, from each candidate copy. Single digests need no new rule of agreement. They cost about 900 bytes an alarm in all, against 760; 7 copies cost 1,330 (calculated). |
| 4 whole copies | 1, with a timeout | One of 4 is correct beside 2 hostile members and a failed one. |
| Pages only with a window of 1 MiB | always | On a thin link a page delays its first event, and the timeouts for large copies assume one event a frame. |
| Followers wait for a whole page's room | pages cut to each window | A cut page is that follower's alone, and so are all after it. |

A source is replaced when the events that have digests take over 100 ms, unless 3 sources have advanced meanwhile. Without that exception a saturated client would replace sources all the time, since digests run ahead of bodies, and each replacement repeats a window.

## The bulk window

Priority in the replica was not enough. On 8 crowded cores, a follower's commands still took 2.5 s where another console's took 1.3 s, behind pages that were already in its sockets. Now the client grants each connection the bytes that it has read in the last round trip and 50 ms, at least 16 KiB.
Shrinking each stream's own window would have cost a statement for each group, and multiplied the minimum by the number of groups. The round trip is the shortest time from a channel's hello to its first frame, at most 150 ms.
`ROLE` and `GROUP` share the window in turns.

## The backlog in the log

A command cannot overtake a committed entry of its group. `BacklogGate` holds other requests while the oldest runnable entry is over 20 ms old. Holding alone would release everything at once, so releases follow the rate of applying.
It holds a member's own votes and proposals, and not its votes for other members' proposals, which would have to be closed and made again. Any urgent request passes, since a substation's claim is one.

One group in the simulator, at three times the rate that it can apply (`AvalancheScenarioTest`), before the members' intervals existed:

| cost of an operation | gate | slowest urgent request, ms | slowest other, ms |
| --- | --- | --- | --- |
| 20 µs | none | 680 | 963 |
| | 256 operations of credit, 5,000 more a second (chosen) | 141 | 909 |
| 50 µs, and all other work 2.5 times slower too | none | 967 | 1,813 |
| | 512, and 20,000 more a second | 350, throughout | 1,840 |
| | the chosen one | 300 at the onset, then at most 142 | 1,797 |

## 150 followers

**Missed: commands took up to 1.7 s** at `c610b615`, in one run with all clients in one JVM of 3 GB on 13 cores. Its collector used 14 to 17 s of CPU in each 5 s, more than the clients' threads, and the alarms did not all arrive.
Two causes were found by reading. First the tally: digests ran a window ahead in each of 1,800 subscriptions, at about 500 bytes an event. It is now a ring with about 110 bytes an event, and decodes a copy only once it is agreed.
Second, the bulk window moves the backlog from the sockets to the replica, where 128 KiB for each subscription exceeded the 128 MiB at which `ClientBacklog` closes links; the clients did make handshakes. The followers of a stream now share 1 MiB.

With both fixes, the gate and the members' intervals (`ba698074`), only **8 crowded cores** were at hand, 3 of them for the clients. These are three avalanches of one run each, and every alarm arrived.

| followers, alarms | slowest command, ms | slowest follower's command | slowest alarm |
| --- | --- | --- | --- |
| 30, 32,000 | 1,413; 2,060; 826 | 1,607; 2,105; 901 | 3,259; 2,651; 1,567 |
| 150, 8,000 | 404; 200; 172 | 719; 628; 379 | 3,767; 3,246; 2,814 |

So when the cores are too few for cell and clients, commands are still late. Where they wait then is not traced.

## Across a wide area

**Missed.** In `grid-shard.toml` at `302baed0`, on 16 cores, the avalanche took 8 to 18 s, and all messages were late for 12 s, mostly before a voter read them. That build had pages and the bulk window, but neither the ring nor the gate.
[Ablations](wide-area-avalanche.md) show that the benchmark leaves the replicas under 3 of those cores, and that distance had disabled pages.
