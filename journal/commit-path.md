# Two syncs in series, and a hop less between sites

## Problem

On separate machines a message took 2.6 times as long as bare datagrams with real syncs on the same path. Three syncs were in series: the replicas' shared flush, the
segment, and the stored position. They shared one queue, on the thread that reads the sockets. The simulator charged nothing for the third.

A discrete-event model of the path gave these p50 / p99 in ms, at 5,000 messages/s with 2 silent replicas and hosts that pause 2% of the time. They are **simulated**, and
their medians were about 17% below comparable measured ones. The sites are 2+2+2+1, with round trips of 10 to 20 ms.

| variant | hops, syncs | one site, syncs of 0.5 ms | one site, 5 ms | sites, 0.5 ms |
| --- | --- | --- | --- | --- |
| before | 6, 3 | 10 / 18 | 54 / 69 | 46 / 60 |
| one sync for the log | 6, 2 | 10 / 17 | 27 / 39 | 46 / 59 |
| and acknowledgements between followers, and rounds of 4 ms | 5, 2 | 7 / 15 | 27 / 39 | 37 / 54 |
| ordering before the batch is durable, unsafe | 4, 1 | 6 / 13 | 15 / 24 | 31 / 42 |

The last row is unsafe with a quorum of 4: after a power failure, a delivered entry and one that must be skipped can show the same reports (`model/early_delivery.pml`).

## The log copy

The position was synced after the segment, since a power failure that kept only the position would look like a restored log. `LogCopy` stores the write's records beside the
position, so a boot can complete the log, and the two files are synced at once. Three kinds of write stay in series: a boot's first, one that replaces a record or changes
`diskEmpty`, and one above 64 KiB. `model/log_copy.pml` checks it for two volumes without a common flush, with 8 broken variants.

| option | outcome |
| --- | --- |
| a direct write of the copy, and one `fdatasync` of the segment for both | It needs one ext4 device and a probe. A wormhole on its own machine has two volumes, so it would be a second path. Not built. |
| sync only the copy, and the segment lazily | One sync a round, but the loss of the copy's volume would lose acknowledged records. Not built. |
| **a writer thread for each file** | One path for every layout, and the selecting thread never syncs. It costs a round two more wake-ups. |

- **Wrong guess: only records of the log's last term can be repaired.** That left a promise and a term's first record in series. Once the test host charged both files, a failover
  with slow disks took 5 syncs and missed its test's 3, which the real one had always exceeded with 6. Any record that replaces none can be repaired, if the boot adopts its term.
- A thread inherits its creator's priority, and a boot's first write of the copy comes from the low-priority disk thread. So the writer threads start with the process.
- The watermark, a position known to be committed, had a file and a thread of its own. It now travels in each slot, and is written alone only after 200 ms without a write.
- A restore that lacks exactly the last write is now repaired instead of reported. One that lacks more is reported as before.

### Measured on a fast disk: no gain

`one-group.toml` for 12 s, in three alternated runs, with all 7 hosts on one quiet machine of 32 cores and one disk. The later commit also lacks the shared flush.

| commit | p50, ms | p99, ms | CPU, ms a message |
| --- | --- | --- | --- |
| `d8a17e76`, before | 3.9; 3.6; 4.2 | 7.2; 6.3; 6.9 | 13.4; 12.3; 14.1 |
| `545adc8e` | 3.8; 4.2; 4.3 | 6.5; 6.4; 6.2 | 14.1; 15.4; 15.3 |

**The median did not fall, and the CPU rose by 15%.** The aim of a p99 of 2.5 ms is far off. The guess is that on this disk two wake-ups with cold caches cost as much as the sync that they save; it was not traced.
The saved sync shows only in simulated time (`LogCopyTest`). Slow disks, separate machines and `cell.toml` were not measured. The later commit still had the copy's thread at normal priority.

## The shared flush is deleted

It [gained 7% of CPU](shared-flush.md) with 60 replicas on a host, and a host now has 5. This is `cell.toml` at `898b47cf`, without its burst and ordered rebuild, for 22 s after a warm-up of 30 s, so
compilation is still a large part of the CPU. All 7 hosts shared one quiet machine of 32 cores and its disk, and the variants alternated.

| variant | CPU, ms a message | p50 / p99, ms | CPU of the whole run, s |
| --- | --- | --- | --- |
| shared flush | 2.93 | 16 / 52 | 1,505; 1,439; 1,441 |
| each replica syncs | 2.94; 2.90 | 17 / 33; 29 / 108, with 3 cores stolen | 1,483; 1,523; 1,446 |

Three of the six runs were cut off at 110 s before they printed a report, so only the last column has them. That column differs by 1.5% in the mean, against a threshold of 5%. The flush still ran on the
selecting thread there, which was its cheapest form. The p99 is too noisy to show a difference. With it went a probe of ext4's behaviour, a file that had to be renewed hourly, a call and a notice.

The simulator had let only one host's replicas sync for themselves, by blocking their ordering threads. With all hosts doing so, commands beside slow disks took longer than in a real
replica, so it now models the batch log's writer thread.

## Acknowledgements between followers

A follower whose round trip to the coordinator is at least 2 ms asks 3 hosts for a `PeerAck` after each sync (`AckSources`). With its own sync they are a quorum. It picks those with the least
round trip from the coordinator through them to itself. In `SitesTest` the last host commits after 3 crossings in place of 4. Commit notices stay, so a silent source delays nothing.
`model/peer_ack.pml` checks the rule.

- Acknowledgements to all hosts would raise the cell's frames from 3,900 to 10,000 a second in the model, and gain nothing within a site.
- `PeerAck` is a message of its own, since an `Ack` of a later term deposes its receiver.
- The choice uses the least of the recent round trips. The last sample includes pauses, and would switch the frames on in one site.
- No read may rely on the coordinator's commit index, since a follower's can be higher.

## Frames of 1,280 bytes

On a control network that silently dropped packets above 1,400 bytes, every ordinary frame passed, and no full one. So a host never caught up after an outage. Java 17 can neither clear the
don't-fragment bit nor read the path's MTU, so a frame now fits the least MTU of IPv6. A record's payload fell from 1,180 to 932 bytes, and a probe lists 28 cold starts in place of 32.

## Elections under overload

With other random draws, `HostOutageScenarioTest` showed an election after all hosts had lost 98% of their CPU. Over 30 other starts, `165f9e50` had one such run too, and the new commit path 4. There were two causes.

| cause | change |
| --- | --- |
| At the onset, the coordinator stepped down since no quorum had answered for 75 ms. | Its own lateness adds up to 100 ms to that wait. The followers' timeouts do not change. |
| The followers' timeouts halved with each ping while round trips were queued, but just below a third of the timeout. | They fall slowly while 3 round trips exceed their recent minimum by a tenth of the timeout. |

One of the 30 runs still has elections. A shorter election timeout would shorten the wait for a paused coordinator, which is most of the model's 99.9th percentile (42 ms against 28 with 25 ms), but would make such elections more frequent. It was not tried.

## The stall after a variant without timers

In experiments that alternated variants every 3 s, the cell stalled for 1 to 3 s whenever the product's pacing followed a variant without it. Reading the experiment's patch shows an artefact that fits; it was not run again.
The variant skipped the wait for `EventLoop`'s budget of 1,000 selections a second, but still took the tokens. So 3 s at 1,300 to 2,000 selections a second left a debt of 1 to 3 s, during which the
next variant read no replica's socket. The product takes a token only after it has waited for one.

## What a round still costs

One shard with 1,000 messages/s, on 8 cores of an **overloaded** machine, so only the shares and counts mean something. These are the 7 wormholes together.

| threads | share of the CPU | context switches a second |
| --- | --- | --- |
| selecting | 55% | 12,000 |
| the two writers | 41% | 17,400 |

The kernel has 53% of the samples, and task switches and wake-ups alone 31%. No Java method stands out. The rounds therefore keep their timers, whose removal cost half as much CPU again. What would make them cheaper:

- Followers read their replicas' votes up to once a millisecond, although a busy round begins every 6. An append could name the next round's time, and each host would then send one frame of votes.
- Where both files share a device, one thread could write both and flush once.

## A joiner that fetched more slowly than the shard committed

`JoinerFetchScenarioTest` began to fail. The release had passed since its clients' pacer held the load to about 6,300 of the 8,000 messages/s, and the joiner fetched only 6,000 to 7,700 batches a second in both versions.
**Wrong guess: the window.** Sizing it for 20,000 a second changed nothing. The sources rotated by slot, so the one behind the joiner and two silent members got 4 of 7 fetches, and a peer serves 3,200 a second.
With a backlog above 256, the rotation now continues after the slot that was asked.
