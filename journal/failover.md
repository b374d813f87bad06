# A host fails, and no message is late

## Problem

With hosts that paused, lost their network and restarted, 0.3.0 had 3,129 late messages where 0.2.0 had 41. A failover began after up to 600 ms, and could take two terms.

## Where messages waited

We expected the election's round trips to be the cause. On a local network they were not. With 5 busy groups on real processes (3,900 messages/s, one run, a shared machine),
each of 5 failovers took one term and 6 to 9 ms after its timeout. Slow messages spent 44 ms before a voter read them, 36 ms after the commit was applied, and 32 ms in the wormholes.

A sweep over the outage's length in `FailoverTest` found something worse. **An outage that is too short for an election loses votes.** Hosts repeat only 50 votes a second for a voter,
and a repetition over that budget waits 0.6 s and then 4.8 s. That sufficed for a group at 83 messages/s, but not for a shard.

The longest commit in ms, at 1,000 a second, with one seed. "+" means that some had not committed 10 s after the run.

| fault of the coordinator | before | after |
| --- | --- | --- |
| pauses of 20 to 130 ms, round trips of 2 ms | 59 | 58 |
| partitions of that length | 7,217 | 57 |
| it receives nothing for that long | 4,051+ | 82 |
| a link that is down for 10 ms of 20 | 1,154 | 59 |
| a link that is down for 40 ms of 45 | 1,161+ | 79 |
| pauses, round trips of 20 ms | 155 | 166 |
| partitions, round trips of 20 ms | 6,314+ | 151 |

Pauses lose no frame, so their rows show the election alone. The other rows show mostly the numbered frames: the leader asks once for those that it has missed.
Sending all open votes again after each gap was the alternative on paper. Under overload it multiplies the load, where a repeated frame at most doubles it.

## The election

| option | outcome |
| --- | --- |
| a pre-vote and a vote, as before | 2 round trips after the timeout |
| a successor that the coordinator names | on paper: it may fail with the coordinator's site, or lack the last record |
| no coordinator on the critical path | on paper: not needed, since the timeout and one election fit 120 ms |
| all hosts exchange their logs' ends within the timeout, and vote unasked for the longest | chosen: half a round trip after the timeout. The exchange replaces the pre-vote and the followers' acknowledgements to each other. |

With round trips of 20 ms the slowest message of 6 seeds took 140 to 177 ms before, and 125 to 152 ms after. The worst commit after a pause did not improve. A pause that ends during the
vote costs a second term, and the sweep pauses another host every 0.3 s, which lengthens their timeouts. Without that lengthening it was 114 ms.

**An unasked vote must name the candidate's log.** Our first sketch let the candidate compare the logs. A voter could then lose its disk, be admitted again with the candidate's
help, and commit a record in the old term while its first vote still counted. A requested vote is safe from that, since the candidate has left the old term. The model
finds the lost record with `VOTE_OUTLASTS_LOG`. It grew from 10.8 to 19.5 million states.

| first version | what the tests found | change |
| --- | --- | --- |
| reports are kept until the receiver enters their term | 402 ms: the winner had voted for another host, and dropped its voters' reports | they are kept until the term is over |
| any 6 suspicions complete the exchange | a coordinator that steps down makes 7, so the hosts saw different sixes and split the vote | its own does not count |
| the wait for missing suspicions begins after the timeout | with a second host down, messages took 64 to 71 ms, and 46 to 51 before | it begins at the fourth suspicion |
| a candidate whose votes are outdated asks for new ones | 176 against 179 ms, since its log was still behind the others' | removed |
| a successor tolerates the delay of the host that handed over | on capped links an election in between reset that: 3 or 4 handovers in 5 of 20 seeds | each host remembers recent coordinators' delays: 1 handover in each of 30 seeds |

Where every host's link is too slow for a coordinator, there are now up to 10 elections in 20 s.

## The timeout

It had grown by 10 times any round trip above twice the usual one and 3 ms, which is ordinary noise on a busy machine. The counts are runs with an election, of the simulator's
scenario in which every CPU becomes 50 times slower.

| rule | runs |
| --- | --- |
| 3 round trips and no more | 12 of 16 |
| a host also extends its timeout after a pause of its own, above 25 ms | 2 of 64 |
| the extension also applies to a timer that is running | 4 of 96 |
| it decays slowly while round trips are long | 0 of 128 |
| it halves in 0.2 s otherwise | 0 of 96 |

The failed host's own extension is irrelevant, and 4 suspicions suffice, so one host's fault never lengthens a failover. A pause of a machine that carries all 7 hosts still does, for up to 0.8 s.

## A cell of shards at twice its rate

**`cell-host-failures.toml` still has late messages.** We shortened it to 60 s, with the same 5 faults, 60 groups in 5 shards, and 10,000 messages/s. All hosts and the generator shared 32 cores
that ran nothing else. A third run exceeded our time limit before its report.

| late, of 588,794 | p50, ms | maximum, ms | terms for 5 faults | swaps without a voter, ms |
| --- | --- | --- | --- | --- |
| 9,586 | 23 | 659 | 5 | 149, 157 |
| 8,387 | 26 | 488 | 5 | 37, 65 |

Most seconds had messages over 100 ms, with or without a fault. Late messages spent 162 to 187 ms before a voter read them, 86 to 95 ms after the commit was applied, and 27 ms in the wormholes.
In a run on a shared machine, nearly all slow messages were in the busiest shard, which carries 4,000 a second. So the next step is that shard's latency without faults.

That run found one more fault. After a partition of 1 s, three members never caught up, and restarted 25 s later. The simulator shows a cause, with 2,000 batches a second that a member must
fetch over links with up to 30 ms of delay.

| outstanding fetches | outcome |
| --- | --- |
| 64, as before | 1,270 fetches a second, and the lag grows without end |
| 512 | worse: it stops fetching after about 1,900 batches. Each fetch is repeated to all peers after 23 ms, which presumably exhausts their budgets. |
| 512, and a long backlog waits for twice the measured time | catches up in about 2 s, also with 60 ms of delay. We kept this with 256. |

One more run on the shared machine, at a load average of 110, had no restart, 2,703 late of 289,532, and again one term for each fault.

A swap's second view waited until the successor had proved again that its lag was steady, for up to twice that lag. It now proves that once. We did not measure the gain.

## One owner

`Consensus` alone writes the term, the role and the commit index, and returns effects. Eleven scripts in `wormhole/src/test/resources/traces` show its rules.
**We expected the code to shrink, and it grew.** Effects and the loop that runs them cost more lines than shared fields did: about 280, and the numbered frames 110 more. Moving the
admin socket's decoder out and tidying the snapshot's format took back 110. Encoding commands and frames by reflection would have saved about 300. We kept the explicit codecs, since
reflection would tie a stored format to the order of declarations, and link code during a failover.

## Back under the old size

The trusted component must not grow. We count all lines of the Java files in `wormhole/src/main`.

| step | wormhole | its package `log` |
| --- | --- | --- |
| before the new election (a024437a) | 13,198 | 3,818 |
| after it | 13,541 | 4,228 |
| formatting, the genesis, audit parsing and status copying move to `wormhole-admin` | 13,379 | 4,174 |
| `Storage` has 2 writing methods in place of 5; a record is constructed once; the bookkeeping for 60 replicas is deleted | 13,259 | 4,147 |
| callers reach the log and the operator's orders without a method of `WormholeCore` for each | 13,188 | 4,148 |

Without comments, imports and blank lines, the wormhole had 9,449 lines before the election, and has 9,389. The code that moved is not gone: the host's
and the upgrade's processes ran it before, and still do.

Three shortcuts for 60 replicas on a host were deleted. The core now scans all shards for deadlines, polls all of them when a
certificate's round commits, and reads each replica's `/proc` status even if it has just made a call. At 18 µs a read and 25 reads
a second, 5 replicas cost 0.2% of a core, and 60 would cost 2.7%. A follower hashes each record 3 times instead of once. We did
not time these changes.

**`log` is still 330 lines larger than before, where it was meant to shrink.** We found no rule in it that the new election
makes redundant. The rest of the reduction would have had to come from the explicit codecs or the effects.

| also considered | lines, estimated | why not |
| --- | --- | --- |
| alarms outside the status records | 55 | It changes the admin protocol, which monitors on other hosts read. |
| a `HashSet` in place of the table in `EntryHistory` | 50 | A throttled shard retains 98,304 entries, which would each cost two objects. |
| no estimate of a snapshot's size | 27 | The encoder would grow its buffer repeatedly for a snapshot of 10 MB. |
| flushing every socket after each poll | 6 | A replica that does not read would wake the event loop continually. |

## Below the size of 0.3.0

We had looked for rules that the election made redundant. The savings were in mechanisms that did one job twice. `log` now has 3,817 lines, and no code was moved out of it.

| before | now |
| --- | --- |
| The coordinator stopped appending and sent `Handover`, with a deadline and repetitions. | It votes for its successor, and asks the others to. |
| `VoteRequest`, `Vote` and the election's `Choice` | one `Vote`, which is a request to any host but its candidate |
| Pings carried frame counts and two loss rates. | The coordinator counts the requests to repeat a record or a report. |
| `Ack`, a refusal and `SnapshotAck` | one `Ack` with the follower's state; each heartbeat repeats a snapshot's window |
| `SegmentFiles` and `LogWriter` both tracked the sync in progress. | only `LogWriter` does |
| A record held its index and its predecessor's hash, and a follower hashed it 3 times. | Only its position does, and it is hashed once. |
| a jitter and an advantage for each host, over a mean of two samples | one decaying peak for each host |
| `Watermark` and `StoredPosition`; a grace period beside the extended timeout; an estimate of a snapshot's size | one type; the timeout; no estimate |

The price is in the handover. Loss on every link, and reordering, now look like the coordinator's own, so they can move the role about every 40 s.
The first version failed on a capped link in 11 of 20 seeds. We took it that the request was lost and the old coordinator, with the longest log, was elected again, so a host that hands over is now ineligible.

Without the jitter, an overload of all hosts caused up to 2 handovers in 10 s. A slower decay of the peak left an election in 1 of 16 runs, and a margin that grows with
the delay kept the role at an outer site. A successor that needs over 20 ms must now be 4 times faster: no handover or election in those 16 runs.

**The wormhole's CPU is about the same.** In the one quiet pair of 3 with `CommitBenchmark` at 5,000 commits a second, it was 0.38 ms before and 0.37 after. A third of it is the
syncs, of which the second guards against a restored log.

Giving the clock file the log's checksum saved 9 lines. We reverted it: the upgrade keeps that file, so that pending commands do not expire.

## A coordinator that returns during the vote

With round trips of 20 ms, the test's limit had been raised from 170 to 200 ms. We blamed the timeouts that the pauses extend. The slow cases were all a coordinator that returned
as the others voted: its next record voided the votes, and the voters then waited 36 ms before they suspected again. The slowest commit in ms, over 6 seeds:

| change, each on top of the one above | pauses | partitions |
| --- | --- | --- |
| a coordinator that steps down drops its extension | 176 | 174 |
| a candidate that gets a void vote suspects at once, and its voters follow | 160 | 174 |
| a follower that gets a valid vote votes for itself, and so takes no further record | 160 | 161 |

## The busiest shard

The earlier traces counted untraced messages as network time, so their 142 ms before the vote meant nothing. In 62 s of the workload, the 5 failovers stopped commits for 60 to 73 ms. Most late messages were
elsewhere: at gaps of 90 to 115 ms without a fault, with syncs as long; at checkpoints; at the views 3 s after a host's death; and in the busiest shard, for 300 ms after any of these.

That shard gets about 4,900 requests a second, and changed between direct votes and proposals at 4,000. We paused the coordinator 38 times in one minute, and a patched build changed variants every 3 s.
The times are that shard's, in ms. Each block is one run on a machine that also ran builds.

| variant, on tmpfs | p50 | p90 | p99 | max |
| --- | --- | --- | --- | --- |
| as before | 16 | 51 | 158 | 345 |
| no `RequestPacer` | 16 | 27 | 76 | 142 |
| proposals and the client's checks 100 ms later | 17 | 39 | 84 | 166 |
| those, and always direct votes | 13 | 21 | 72 | 105 |
| those, and no pacer | 12 | 20 | 67 | 144 |

| variant, on the disk | p50 | p90 | p99 | max |
| --- | --- | --- | --- | --- |
| direct votes up to 8,000 a second (chosen) | 18 | 44 | 93 | 185 |
| and a stall's backlog may use the budget that the stall left | 19 | 53 | 118 | 202 |
| that, and the later timeouts | 20 | 53 | 96 | 158 |
| that, and no pacer | 21 | 44 | 87 | 140 |

The second run had 2 late messages of 598,477. Its variants differ about as much in the other shards, so we kept none of them. The pacer stays for `peak.toml`, where we did not measure its removal.

**Messages are still late when a host dies.** One run had 9 faults of 7 kinds in 85 s, with 26 of 32 cores busy, partly with builds: 3,336 of 847,581 were late, and the slowest took 410 ms. They waited a mean
of 133 ms for cores. The worst seconds began 3 s after a host was killed, when all shards commit a view together. We did not find what that costs.

**The client's profile is flat.** Of its I/O threads' time, 43% is in `write`, `read` and `epoll_wait`, 19% in TLS and 6% in signing. We changed nothing there.

## Rules in detail

The hosts choose a successor while the timeout is still running, so the election itself takes one sync and one message.

| silence of the coordinator | each other host |
| --- | --- |
| 30 ms | tells all hosts that it suspects the coordinator, and where its log ends. That commits the records which 4 hosts have synced. It changes no term, so a false suspicion costs 6 frames. |
| 50 ms | selects the longest of those logs, syncs the next term, and sends that host its vote and its replicas' open votes. It needs suspicions from 4 hosts. With fewer than 6, it waits until the fourth is 20 ms old. |
| half a round trip later | follows the host that has 4 votes. Its first records hold the batches that have waited. |

A vote names the candidate's last record, and counts only while the candidate's log ends there.
The scripts in `wormhole/src/test/resources/traces` show each rule as one host's inputs and effects.

| case | what happens |
| --- | --- |
| The coordinator hears no quorum for 75 ms, or learns of a later term. | It steps down and says so. The others vote without waiting for the timeout. |
| The coordinator returns during the vote, and extends the candidate's log. | The candidate says that it suspects, and the others vote again without waiting for the timeout. |
| Two elections in a row fail, as over broken one-way links. | Each host asks for votes after a random delay. |
| Round trips between most hosts exceed a third of the timeout. | The timeout is 3 round trips. |
| A host's own timers were over 25 ms late. | It adds 10 times the excess to its own timeout, up to 600 ms, and halves that every 0.2 s once the round trips are usual. It still votes when asked, and a coordinator that steps down returns to the usual timeout. So an overload of all hosts causes no election, and a failover is slower only if 3 further hosts have just been paused. |

These are the longest delays after a fault of the coordinator's host, in simulated time. `FailoverTest` times 1,000 commits a second through
outages of 20 to 130 ms, and `HostFailurePatternTest` times clients' messages. Each figure is the worst of 6 seeds.

| round trip | a commit | a message |
| --- | --- | --- |
| up to 2 ms | 77 ms; 83 ms if the coordinator can send but not receive | 68 ms; 107 ms on a flapping link |
| 10 to 20 ms | 161 ms | 154 ms |

A coordinator that runs for only 2 ms between pauses of 44 ms causes no election. It delays commits by up to 121 ms until its handover.
