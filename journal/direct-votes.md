# Proposed batches, or a vote on each request

**Problem.** A proposer costs a hop, a signature check and hedging, and at a substation's rate its
batches hold about one request. Members could vote on each request as it arrives. We built that as
`direct-votes.patch` in [experiments/ordering](../experiments/ordering/README.md).

**Result.** Direct votes win on latency: a lower median in 27 of 30 pairs of runs, and a lower p99 in
28. With six groups on 8 cores the median is 26 to 56% lower. CPU is 2 to 28% lower there, and about
equal at 2,000 messages/s. They lose on the control channel, whose traffic then follows the clients:
10 times as many bytes at 5,000 messages/s, and 4 times as many with one hostile client.

**Decision.** We expected direct votes to lose, and at low rates they do not. The product has both:
direct votes within a fixed budget, and the lanes for everything else. See [The hybrid](#the-hybrid).

## The prototype

Each member wraps a request in a batch of its own, syncs once for all that have arrived, and votes for
each digest. The coordinator tallies by digest and commits at 4 votes. Members check no request
signature, since every correct voter has the request from its client's link. Clients still sign. A
member that lacks a committed request fetches it.

So that no limit hides the cost, the patch raises the vote budget from 500 to 20,000 a second, and a
host's control budget from 2 to 64 MiB/s. Trusted lines: 5,899 in `main`, 5,870 with the patch.

## Measurements

The setup and the runs of `main` are those of [sequencer-alternative.md](sequencer-alternative.md).
`peak.toml` is scaled to 2,000 and 5,000 messages/s. Each cell lists every run in order.

| workload | variant | p50 ms | p99 ms | max ms | late | CPU ms/message | control kB/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| one-group | main | 4.4 / 5.1 / 3.7 | 21.5 / 12.3 / 7.5 | 43 / 18 / 12 | 0 / 0 / 0 | 13.4 / 14.3 / 11.3 | 344 / 345 / 347 |
|  | direct-votes | 3.8 / 3.2 / 3.9 | 6.8 / 5.6 / 10.8 | 10 / 11 / 16 | 0 / 0 / 0 | 11.7 / 9.85 / 12 | 342 / 341 / 341 |
| peak-2000 | main | 12.0 / 10.8 / 12.6 | 85.1 / 62.5 / 61.8 | 202 / 293 / 209 | 1 / 49 / 2 | 2.29 / 2.34 / 2.29 | 1546 / 1902 / 1423 |
|  | direct-votes | 7.1 / 10.7 / 7.5 | 40.3 / 56.5 / 46.0 | 135 / 109 / 165 | 0 / 0 / 0 | 2.29 / 2.26 / 2.31 | 2567 / 2270 / 2496 |
| peak-5000 | main | 122.2 / 84.7 / 114.9 | 397.6 / 247.3 / 299.3 | 574 / 359 / 465 | 17472 / 3540 / 9797 | 0.941 / 0.934 / 0.935 | 271 / 300 / 244 |
|  | direct-votes | 97.8 / 69.4 / 106.6 | 228.9 / 170.2 / 231.8 | 346 / 297 / 335 | 2406 / 213 / 3108 | 1.01 / 1.04 / 1.01 | 2680 / 2925 / 2621 |
| six-groups | main | 7.9 / 9.6 / 17.0 | 40.0 / 44.3 / 69.0 | 104 / 93 / 160 | 0 / 0 / 0 | 11.2 / 11.6 / 12.2 | 1535 / 1494 / 1157 |
|  | direct-votes | 3.5 / 4.5 / 12.5 | 15.2 / 17.4 / 59.1 | 55 / 60 / 131 | 0 / 0 / 0 | 8.09 / 9.35 / 12 | 1498 / 1470 / 1303 |
| six-groups, slower machine | main | 26.8 / 20.1 / 23.7 | 95.0 / 76.9 / 145.7 | 227 / 160 / 345 | 1 / 0 / 39 | 11.7 / 12 / 12.2 | 947 / 1067 / 1001 |
|  | direct-votes | 13.5 / 12.6 / 13.1 | 60.0 / 63.0 / 76.8 | 145 / 172 / 175 | 0 / 0 / 0 | 11.4 / 11.4 / 11.6 | 1228 / 1253 / 1259 |
| silent | main | 5.0 / 6.4 / 8.4 | 19.3 / 26.6 / 24.1 | 40 / 92 / 43 | 0 / 0 / 0 | 17.5 / 19 / 21.1 | 338 / 336 / 326 |
|  | direct-votes | 4.0 / 5.2 / 6.9 | 10.3 / 17.4 / 24.0 | 30 / 59 / 103 | 0 / 0 / 0 | 15.3 / 17.3 / 19 | 334 / 336 / 330 |
| six-groups-silent | main | 42.4 / 37.4 / 24.5 | 329.2 / 270.3 / 169.6 | 554 / 549 / 371 | 253 / 203 / 54 | 12.4 / 12.2 / 12.5 | 773 / 797 / 986 |
|  | direct-votes | 14.7 / 25.0 / 16.0 | 144.0 / 133.0 / 128.9 | 269 / 234 / 361 | 34 / 12 / 37 | 12.2 / 12.3 / 12.3 | 1211 / 1119 / 1178 |
| slow | main | 5.1 / 7.1 / 3.4 | 15.5 / 24.9 / 6.9 | 26 / 41 / 11 | 0 / 0 / 0 | 15.8 / 16.2 / 9.81 | 324 / 326 / 333 |
|  | direct-votes | 5.6 / 4.7 / 3.0 | 15.2 / 15.5 / 5.4 | 39 / 29 / 6 | 0 / 0 / 0 | 15.6 / 14.3 / 9.54 | 317 / 329 / 332 |
| slow-5ms | main | 9.4 / 7.0 / 16.1 | 32.2 / 18.5 / 48.3 | 52 / 27 / 70 | 0 / 0 / 0 | 20.9 / 19.6 / 19.7 | 320 / 335 / 278 |
|  | direct-votes | 6.5 / 5.4 / 7.6 | 18.7 / 12.4 / 24.5 | 26 / 17 / 34 | 0 / 0 / 0 | 18.3 / 16.9 / 19.4 | 318 / 328 / 317 |
| hostile-client | main | 10.9 / 3.9 / 4.0 | 36.2 / 8.0 / 8.9 | 57 / 14 / 16 | 0 / 0 / 0 | 23.1 / 15.6 / 16 | 379 / 404 / 405 |
|  | direct-votes | 6.5 / 3.8 / 4.7 | 15.4 / 7.0 / 11.2 | 19 / 9 / 14 | 0 / 0 / 0 | 23.7 / 20 / 21.4 | 1463 / 1534 / 1511 |

## What failed

- In two `peak-5000` runs one replica restarted without a fault, and logged no error. We did not find
  the cause. The checker found no violation besides late messages in any run with direct votes.

## What the prototype leaves out

- A request that commits before its predecessor in the session does not apply, and gets no second
  vote, so its session would stall. No run showed this.
- A request that reaches fewer than 4 members never commits. The wormholes retransmit its votes until
  the next view, and 4,096 of them block a voter. A longer `hostile_client` attack could exploit that.
- One hostile member may send 20,000 votes a second. No `flood` attack was run.
- No simulator run, and no attack kind besides those in the table.

## The hybrid

The lanes are the fallback, so direct votes can be best effort. That closed each gap above with little
trusted code: a host forwards a direct vote under one more token bucket, and the coordinator remembers
each voter's newest 64. A vote names the last checkpoint, so the next one voids it, and a voter knows how
long to keep the batch. Expiry by log position was rejected on paper: a hostile voter could pick a
position that voids a quorum between its tally and its commit.

30 groups without faults, 2,500 messages/s for 20 to 25 s, on the 32-core machine. Single runs, in
milliseconds; `docs/performance.md` has the alternating ones.

| change | state in memory: p50 / p99, CPU | on disk: p50 / p99, CPU |
| --- | --- | --- |
| lanes only | 3.1 / 12.9, 7.6 | 25.7 / 82.6, 7.1 |
| direct votes | 1.8 / 5.6, 6.2 | 27.6 / 138, 6.5 |
| and standby, given up when half of its votes were needed | | 22.7 / 136, 6.8 |
| and standby that is never given up | | 7.5 / 44.6, 6.2 |

**Wrong guess: CPU sets the latency at 30 groups.** With the state in memory, the same CPU load has an
eighth of the median. The disk does. Its ext4 has no journal, so each `fdatasync` is three requests (data,
inode, flush) to a device with one queue. 210 C processes that only sync get a median of 0.8 ms at 10,600
syncs/s, 1.5 ms at 15,800, and 3 to 13 ms at 19,000. Seven syncs a message are 17,500, before the wormholes'.

So three members stand by while commits are slow. The first rule gave that up whenever their votes were
often needed. But one disk stall makes all of them needed, and the added syncs then kept the disk
saturated. The final rule returns to prompt votes for only 3 requests. It takes its timer from probes,
since two voters among the first four could otherwise lengthen it step by step.

Found by the tests:

- **A hostile preferred proposer doubled the log.** It proposed each request that had just committed
  directly, and its batches counted as needed. They now use its budget for needless batches.
- **One lost vote delayed a session for a second,** over 4 sites. Each later request got direct votes,
  overtook its predecessor and went to a lane in turn. A request behind one that needs a lane now skips
  the direct votes. With a shorter timeout, the slowest message in 10 simulated site cuts fell from 442 to 293 ms.
- **Members fetched what their client was about to deliver,** when the commit overtook the request. They
  now wait half a mean commit time more. On 7 hosts with 60 groups, fetches fell from 343,000 to 107,000,
  but that run also had 3 generator machines in place of 1.

**The standby wait has a price.** Under `attacks/slow.toml` on a noisy 8-core machine, where commits take
over 4 ms, p99 was 61, 19 and 49 ms against 34, 14 and 19 with lanes alone (alternating). Standing by only while
a member's own syncs also take over 1.2 ms gave 20, 18 and 21 against 28, 22 and 22 there, but 82, 34 and 24
against 21, 32 and 27 under `equivocate`. It was left out at first. Then `crash.toml` went from a p99 of 17.6 to 20.5 ms, and
standby has no purpose on a fast disk, so a member now stands by only while its last 3 syncs each took over 1 ms. On a disk that was slow
throughout, `crash.toml` had a p99 of 39 and 34 ms with that and other changes, and 43 without. The first of those runs also had
one stall of 350 ms, whose cause was not recorded.

### Tried against overload, and not kept

Variants alternated every 7 s within one run, since the machines drift. Each figure is the median over a
variant's windows, as p50 / p99 in ms. The patches are `sync-pacing` and `paced-loop` in `experiments/ordering`.

| variant | 30 groups, no faults, one machine | 60 groups under attack, 7 hosts |
| --- | --- | --- |
| standby (kept) | 16 / 44 | 75 / 182 |
| in its place, a gap after each sync of 4 times its queueing delay | 24 / 44 | 81 / 216 |
| the same with 12 times | 23 / 48 | 72 / 191 |
| standby and a gap of 6 times | 23 / 46 | 82 / 200 |

| variant | 30 groups under attack, one machine | 60 groups under attack, 7 hosts |
| --- | --- | --- |
| standby (kept) | 84 / 218 | 89 / 265 |
| in its place, the whole event loop sleeps for that gap (4 times) | 63 / 178 | 76 / 262 |
| both | 44 / 140 | 95 / 252 |
| the loop sleeps for 10 times | 63 / 215 | 84 / 234 |

"Both" looks better on one machine, but a variant's own windows differ by up to 3 times there, and it gains
nothing on 7 hosts. That is too weak for a sleep in the event loop.

- **A lower CPU weight for replicas,** so that kernel threads get more: no visible change on either setup.
- **Direct I/O for the batch log** raises the disk's limit from 23,600 to 34,800 syncs/s in the C test, with
  no gain below 16,000. Fetches would then read from the disk on the ordering thread. Not built.
- **Syncing a clean file after a direct write** would skip the inode. No file system promises that it
  flushes another file's data. Not built.
- **A class archive at a fixed address,** so that replicas share its pages, saved 9 MiB and about 5% of the
  CPU (6 machines, from 3% more to 11% less). We kept address randomization. More inlining and compact
  headers on top were within the noise.

## Rules in detail

### Direct votes

1. The client signs a `Request` and sends it to every member, or [to one](thin-links.md#how-it-works) if it is large or the link is thin.
2. Each member [syncs](disk-faults.md#the-batch-log) it as a **direct batch**, and votes for its digest through its wormhole. No member can delay
   it, and its signature needs no check: each correct voter has it from the client's own link.
3. At 4 matching votes the wormholes commit a timestamped entry and pass it to their replicas.
4. Each replica applies the batch, fetching it by digest if it lacks it, and replies. With your own application, it first [agrees on the effects](../docs/concepts/protocol.md#verified-execution).
5. The client accepts the result on 3 equal replies, or digests of one, from members of its leased view.

A view or a committed checkpoint **voids** all open votes, and the members vote again.

### Proposals

A proposal is a member's batch of signed requests. It names that member and its log index, and gets the same
kind of vote. The member sends it until it commits or is voided. Sessions drop what commits twice. Requests are proposed:

| when | first turn |
| --- | --- |
| the shard answers over 8,000 requests/s and the group over an equal share of that, measured on the log; urgent requests of consoles and administrators stay direct | at once |
| a member has no room for more votes, or the client's other sessions use all of its votes, or the member is the only recipient | at once |
| the direct batch has not committed | after 25 ms plus 2 mean commit times |

The turns go round the responsive members from slot `(group + client index) % 7`, after 0, 1, 2, 4, ... hedge
delays, less 3 ms from the third turn on. So on a local network 2 hostile proposers cost one delay. Under load that delay grows to twice the time of the member's own proposals.
A member skips up to 2 peers whose last 3 pings each took a hedge delay longer than twice the median.
A member with entries to apply does not hedge. A proposal gets no vote before its member's turn, and
is dropped once none of its requests can apply. A wrong guess costs a duplicate batch, never a view change.
