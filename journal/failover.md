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
