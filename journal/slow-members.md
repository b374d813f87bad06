# A member that is slower than its shard

**Problem.** On separate machines, the replicas of the busiest shard exited at 262,144 unapplied entries on two hosts that had lost 26% and 50% of their cores.
The shard committed 3,800 entries a second, so they had applied about an eighth of them. No fault was injected.

**Reproduction.** One shard with 300 clients. Three hosts share one core, which leaves each of their ordering threads 0.10 to 0.17 of it. The others need 0.27 at 3,500 messages/s.
Each row adds a change, and is one run of 12 to 16 s on a shared machine. Rates are those of one slow member.

| change | offered a second | applied a second | its lag at the end |
| --- | --- | --- | --- |
| none (`a9a1bfa9`) | 5,000 | 700 to 2,600 | 11 s after 16 s |
| a backlog gets two thirds of the thread, and clients omit the member | 5,000 | 400 to 2,400 | 8 s after 12 s |
| its fetches avoid other lagging members | 3,500 | 1,800 to 5,300 | 2 s after 12 s |
| 256 frames a round from an accepted peer | 4,500 | 900 to 6,800 | 3 s after 12 s |

The loads differ, so the rows show the order of the bottlenecks, and not each change's gain.

1. **Reading came before applying.** A round read all input, and then applied for 10 ms of elapsed time. A starved thread made 18 rounds a second, and ran for about 3 ms of those 10.
   Its pool then filled with committed requests, so it stopped reading their clients, fetched the same requests, and later read and answered them again. The slowest member did the most work.
2. **Fetches went to the other slow members,** which lacked the batches and lost CPU to each question.
3. **A link delivered 32 frames a round.** At 25 rounds a second, 4 useful peers supplied 3,200 batches, whatever the window.

**Design.** A member whose group is 300 ms behind sends a `LagNotice`. Its clients then send it only urgent requests, with their predecessors, and it answers no others.
It gets all open requests when it has caught up, and any request that stays unanswered for 3 times the usual latency. Clients omit nobody unless 4 members remain. So a false notice excludes only its sender.

In `SlowMemberScenarioTest`, a member at 6% of its speed was 6,097 messages behind after 6 s. It now stays within 700.

**Not built.**

- **Fetching by range.** Sending the fetches takes 1 µs each. The limit was the frames of a round, which a longer turn removes without a new frame.
- **Slowing the shard for a member outside its quorum.** Two hostile members could ask for the same.
- **Skipping to a checkpoint without a restart.** A member that cannot even apply its shard's entries still exits at 262,144, and restores a checkpoint. It has long cast no vote by then. `SlowMemberScenarioTest` shows that with a limit of 2,000.

**A test near its limit.** Avoiding overtaken sources at first applied to every joiner. Under 600 ms of jitter, the admission in `CompactionScenarioTest` then took 24 s against its limit of 20.
Over 16 seeds it took 5 to 24 s both before and after, mostly for the state transfer. Sources are now avoided only with over 128 missing batches.

## When the quorum needs the slow member

With 2 hostile members that report no delay and withhold their votes, and 2 slow ones, five members ask for no interval, but each commit waits for a slow one.
A client now also follows the highest report, up to the queueing delay that it measures itself. So a liar can at most double a delay that exists, and cause none.
Delays under 50 ms, or under twice the shortest latency, do not count: between sites, jitter alone would have held telemetry back.

| simulated, slow members at 7% of their speed, one seed, ms | before | after |
| --- | --- | --- |
| commands: p90, the slowest | 347, 465 | 140, 235 |
| updates: p50, p99 | 133, 567 | 74, 417 |

The slowest command is still late. At 5% of their speed, commands took up to 587 ms.

## The simulator's cost of a frame

With these changes, a peer's frame that shares its round with an earlier one costs 2 µs in the simulator, where it cost 15. `TlsLink.flush` does coalesce them, and sending was measured at 1 µs.
A second reader (a model) noted that receiving has no measurement, that frames beyond one TLS record get the discount too, and that it eases every test with a CPU limit.
