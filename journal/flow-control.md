# One flow control for distance, loss and overload

**Problem.** The client inferred overload and thin links from its own latency, and the members inferred overload from the latency of commands. Under stress at `165f9e50`:

| case | result |
| --- | --- |
| 80 ms round trip, 1% loss, 2 silent members, a rebuild | 1.1 to 1.6% of commands late: distance looked like a thin link, so requests went to one member |
| 7 hosts on one core for 15 s | goodput 348 to 504 of 1,000 messages/s; 35,506 status checks beside 13,608 requests; late for 5.7 s afterwards |
| a cell whose commits take 160 ms | the pacer added 40 to 75 ms to the p99, and saved no CPU |

## Rules

Members state their own delay, and clients coalesce by that alone.

| part | rule |
| --- | --- |
| `LoadMeter` | Samples the ordering thread every 10 ms: its idle time, and the mean length of a round with its wait for a core. |
| `IntervalController` | The delay is that length without applying, or the age of the group's oldest runnable entry. Above 10 ms, the group's interval rises by a quarter of the elapsed time, less half of the idle time. Otherwise it falls by a twentieth of it, plus the idle time. |
| its limits | No interval starts while requests take under 20% of the thread, at 100 µs each times the thread's slowdown. It ends where the active identities' requests would take 25%. |
| hostile clients | Requests beyond 4 an interval share a tenth of the thread. Then their identity is not read until it is within that rate. Commands are exempt. |
| `Feedback` | Precedes a reply if the interval has changed by a sixteenth, or each second. It is also sent on reading a request, if the interval has doubled. Without an interval no frame is sent. |
| `IntervalQuorum` | The fourth smallest report of the members that were heard within 2 s, but none of the two highest. The window is then 2 requests, and those that the distance keeps in flight. |
| `LinkProbe` | Pings precede a request to all members, which report how long they held it. The third shortest transit, less the third pong, is the time of its bytes. The lowest of 3 such measurements decides whether to save copies. |
| resending | Only after `Dropped` or a reconnection. A request that is 1 s overdue, or 3 s during an interval, causes one `FetchReply` and one ping for each member that owes no pong. |

`RequestPacer`, `BackoffQuorum`, `RateProbe`, `OverloadController`, `SlowCommandCounter` and `CongestionMeter` are deleted.

## Hostile members that report no delay

Two members that report 0 and withhold their votes make clients follow the second fastest correct member, while a commit needs the fourth. A model of 20,000 messages/s on unequal hosts then had a p99 of 605 ms, against 173.
Clients cannot follow a higher report, since the same two could send that. So a member that is over 60% busy also counts as delayed while its commits take over 50 ms beyond the distance.
This trusts nobody, and ends at 60% utilization. It covers hosts whose speeds differ by up to that ratio.
With `FlowControlScenarioTest`'s load for 8 s on more unequal hosts (one seed), the slowest command took 300 ms without this rule and 161 with it; the updates' p99 was 136 and 155 ms. In the test's own 3 s the rule changes nothing.
For hosts that differ more, [clients follow the highest report](slow-members.md#when-the-quorum-needs-the-slow-member) up to their own queueing delay.

## What failed

- **One estimate of the link without the distance** was rejected on paper. Timeouts and windows need an upper bound on the time of a byte, and the choice of recipients a lower bound. So the old estimate stays for the former.
- **Keeping the replies of a whole window** made each checkpoint write up to 16 rows for a session, and a rebuild on a starved host overdue. A request now states how many are in flight, and the older replies are discarded.
- **Timing only the core's rounds and the scheduler's totals** missed the sockets' time when a hypervisor steals the core. On simulated hosts at a tenth of their speed, the thread looked idle and the median was 288 ms; with the event loop's elapsed time it is 48.
- **A feedback with every reply** would add 7 frames to each request of an unloaded cell. The time held is only needed for a measurement, which asks for it.
- **Rate limits without an interval.** The pacer had also ended the debt of 64 processes that share one identity: without it they stayed 4 to 7 s late. The members now state that delay too, as the links' number times the price of a request.
- **4 direct votes for a session with 12 requests in flight** sent the others to hostile proposers: 224 ms in `WideAreaAttackTest`. A session now gets 16 while half of the votes are free.
  The same for an identity with many sessions gave 222 ms in `SharedIdentityScenarioTest`, since members then disagree about more requests.
- **`BurstScenarioTest` expected commands to take under two thirds of the updates' time,** which held because the pacer delayed the updates. With syncs of 12 ms, the medians of commands and updates were 26 and 45 ms, and are now 26 and 25.
  The test now holds both to the commands' limit of 35 ms. With the simulator's tiny segments, which block the thread for each few requests, coalescing had helped: 35 and 67 ms became 64 and 61.

## Packet loss

With one segment in flight, Linux waits 200 ms more than a round trip before it probes for a loss. The acknowledgement of a later segment lets it resend after 1.25 round trips.
So while a distant client hears at most 4 members that answer truly, both ends follow their last write with a heartbeat after 2 ms. Otherwise it pings the silent members once a result is 10 ms late.

A script sent 6 requests a second and their replies on each of 120 connections, with a round trip of 80 ms and 1% loss each way (Linux 7.3, BBR, one run on a crowded machine, 43,000 frames a row):

| probes | frames delayed by over 10 ms | 100 ms | 110 ms | 200 ms |
| --- | --- | --- | --- | --- |
| none | 2.85% | 1.18% | 1.00% | 0.54% |
| 1 | 3.29% | 1.06% | 0.16% | 0.05% |
| 3 | 4.41% | 0.62% | 0.13% | 0.04% |

Three probes skip TCP's wait for reordering, but a lost probe delays the next frame too, so one is sent. A result needs 3 replies. With 4 members and no probe, 2 are late for 0.06% of the requests; with 5 members, 3 are late for 0.001%.
So the probes start at 4 members, and not at 5 as designed, since they double the packets.

## Reconnection

A listener starts 200 handshakes a second after a burst of 512, so 800 clients waited 1.4 s for tokens alone. The first handshake of each authorized key in 10 s now returns its token, and floods keep their limit.
A reconnection still takes TCP's round trip, TLS's and the lease's. A request needs the lease's clock and origin, so only TCP Fast Open or 0-RTT data could save one, and the JDK has neither.

## A member that fetches every batch

With the whole fleet's load in one cell, correct replicas exited with `no peer supplies the batch`. In the simulator, a member without its clients' requests, and with round trips of about 100 ms to its peers,
fetched 1,600 batches a second against 5,000 commits. After 10 s its peers had released the next one, and it made no further progress. The cause was the window of 256 fetches; the retention only set the time.
The window now follows the latency, up to 4,096, and peers keep 20 s of batches. A member restarts only after 3 peers have answered that they lack the batch.
The retries of so wide a window [got members excluded](bugs/fetch-retries-exclude-member.md), so each peer now has a window of its own.
Fetching by index range was not built: a digest costs 32 bytes, the frames share one write, and a range would repeat batches that the member has.

## Results

In the simulator, 60 clients send 2,400 messages/s to hosts at a tenth of their speed. They make 1,180 requests/s, with a p50 of 48 ms and a p99 of 141. No command takes over 103 ms, and nothing is late afterwards.

### First measurements, on too few cores

**On real processes every target was missed.** Four cells ran at once on an otherwise idle machine of 32 cores, each with fewer cores than the 12 of the first measurements. Three alternating runs; `165f9e50` did not finish its first in three cases.
`32417e59` also has new I/O threads and a new commit path, so no change's own effect is known.

| case, cores with the clients | `165f9e50` | `32417e59` |
| --- | --- | --- |
| 80 ms, 1% loss, 2 silent members and a rebuild, 6 cores: late | 11.9%; 11.2%; 2.3% | 47%; 27%; 30% |
| 800 clients, 11 cores, 8,000/s: late; late commands | 19%, 18%; 8%, 7% | 37%, 36%, 35%; 7%, 7%, 6% |
| 20,000/s: late; p99 in ms | 61%, 37%; 1,634, 817 | 57%, 48%, 62%; 760, 642, 859 |
| 64,000/s: completed a second; seconds of lateness afterwards | 71,339, 60,622; 5.3, 6.3 | 27,135, 40,770, 51,788; 10.8, 7.0, 2.7 |
| 7 hosts on one core for 15 s: completed a second; seconds of lateness afterwards | 262, 270; 8.5, 7.9 | 43, 61, 46; over 12.9 |
| 32,000 alarms, 30 followers, 10 cores: the slowest command in ms | 2,482; 2,722 | 2,198; 1,084; 1,597 |

The collapse on one core is not explained. Those hosts had 3 cores before it. With 5, one run of `43a9ebc3` on a crowded machine completed 760 a second, and nothing was late from 0.5 s afterwards.
On saturated separate machines, one run of `302baed0` excluded 6 correct members for flooding, and shards stalled. The suspect is the larger window of fetches, whose retries go to all peers and exceed a member's credit.

### After [the changes for slow members](slow-members.md)

These ran on 9 or 18 cores of a machine that also ran builds, at a load average of 30 to 150. Counts are more reliable than the tails.

**Overload.** Seven hosts went from 7 cores to one for 15 s, at 1,000 messages/s. The first three runs of `165f9e50` and of the last row were alternated.

| build | completed a second | late commands | seconds of lateness afterwards |
| --- | --- | --- | --- |
| `165f9e50` | 371; 321; 415 | 99 to 100% | 5.9; 5.7; 5.7 |
| `a9a1bfa9`, before those changes | 952 (for 10 s); 913 | 63%; 73% | 0.9; 0.4 |
| with them | 863; 903; 1,009; 968; 971; 886 | 82%; 100%; 23%; 5%; 96%; 100% | 0.5; 0.4; 0.9; 0.9; 0.9; 0.7 |

So recovery meets its target, goodput is 0 to 14% below the load, and commands are late. The changes show no gain here, and the earlier collapse did not recur, so it stays unexplained.
Each ordering thread runs for 5% of the time and waits for 90%. The compilers wait too, so the code stays cold: in the best run C2 got 0.13 cores, and in a bad one 0.01.

Two attacked shards with their clients on 3 cores for 16 s (one run) completed every message, excluded no correct member, and were on time 0.5 s afterwards. But 53% of their commands were late.
The ordering threads ran on 0.8 cores and waited for 10.5, and that wait was over half of a late message's time. No interval removes the attackers' and the compilers' load.

**20,000 messages/s from 800 clients are missed.** With 13 cores for the cell (one run), none was late at 8,000/s. At 20,000/s goodput held, no command was late, and nothing was from 0.2 s afterwards, but 16% of the telemetry was.
The intervals keep the ordering thread just below a delay of 10 ms, at 11,000 to 16,000 requests a second, which leaves no reserve. Nearly all late messages fell in 4 of 14 s, when entries waited 150 to 300 ms to apply. Why they waited was not traced.
An interval that falls only while the thread is over 40% idle gained nothing: 17% late against 19% with 400 clients, and more late updates in 2 of 5 simulated loads.

**The wide area had no regression.** At 1,000 messages/s the 9 cores were saturated, and 19% were late, nearly all in the attack's first 7 s.
These runs have 60 clients and 400 messages/s for 60 s, at 80 ms and 1% loss each way, beside 2 silent members and an ordered rebuild. Each figure is one run of 23,853 messages.

| losses | late at `165f9e50` | late now | late commands, then and now |
| --- | --- | --- | --- |
| independent | 102 (0.43%) | 5 and 7 (0.02 to 0.03%) | 0.83%; 0.17 and 0.25% |
| all packets for 10 ms | 520 (2.2%) | 406 (1.7%) | 2.5%; 2.1% |

The target of 0.01% is missed. The late messages took 202 to 246 ms: one retransmission costs 1.25 to 1.5 round trips, which leaves almost nothing of the deadline. 3% of the commands also need a claim's second round trip.
A burst loses all 7 copies and their probes, so TCP's timeout applies: in `PacketLossScenarioTest` such a message takes 361 ms. A probe after the burst would have to follow every write, which doubles the packets of all distant clients.
In that test, at 4% loss with 4 answering members, 21 of 1,374 updates are late without tail probes, in one seed. With them, 24 seeds have 1 to 10, and 4.8 on average.

**That test first judged one lucky seed,** which had 1 late update against a limit of 5. Later changes of timing gave it 9. Over 24 seeds the mean went from 3.6 at `3b4c080d` to 4.8, with a standard error of 0.5 each, so a regression is possible but not shown.
Even the earlier commit exceeded the limit in 5 seeds. The test now applies the same limit to the mean of seeds 1 to 8, and passes narrowly.
A second reader (a model) found no regression: over seeds 25 to 72 the mean is 3.8 at `3b4c080d`, and 3.5 with the [steady window](steady-window.md), each with a standard error of 0.4.
A client measures its distance only while its shortest latency is high. So after its path has become longer, it sends no probes for up to 10 minutes.

**Reconnection is missed.** After an outage of 15 s, 800 clients had all their links within about 2 s, but messages were late for 3.6 s, and connected clients waited up to 2.4 s (one run, 11 cores for the cell). The rebuild afterwards made none late.
A trace with 400 clients shows that requests cause this, more than handshakes:

- Each client sent about 20 requests at once, mostly with one message. Its window of 12 had filled at the outage's start, and later messages' expiries are too far apart to share a request.
- A client sends as soon as it has 3 members. Those votes cannot commit: in the first second a member cast 1,161 direct votes and saw 558 commits. They use up the room for open votes, so the connected clients' requests need proposals.

Sending only the queued messages one request at a time gained nothing (4.4 s against about 3, one run each), since the window's requests are still resent together. The next step is to resend those in turn too, and only to 4 members or more.
The whole fleet's load in one cell was not measured.
