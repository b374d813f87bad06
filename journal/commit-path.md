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
- The watermark, a position known to be committed, had a file and a thread of its own. It now travels in each slot, and is written alone only after 200 ms without a write.
- A restore that lacks exactly the last write is now repaired instead of reported. One that lacks more is reported as before.

## The shared flush is deleted

It [gained 7% of CPU](shared-flush.md) with 60 replicas on a host, and a host now has 5. This is `cell.toml` at `898b47cf`, without its burst and ordered rebuild, for 22 s after a warm-up of 30 s, so
compilation is still a large part of the CPU. All 7 hosts shared one quiet machine of 32 cores and its disk, and the variants alternated.

| variant | CPU, ms a message | p50 / p99, ms | CPU of the whole run, s |
| --- | --- | --- | --- |
| shared flush | 2.93 | 16 / 52 | 1,505; 1,439; 1,441 |
| each replica syncs | 2.94; 2.90 | 17 / 33; 29 / 108, with 3 cores stolen | 1,483; 1,523; 1,446 |

Three of the six runs were cut off at 110 s before they printed a report, so only the last column has them. That column differs by 1.5% in the mean, against a threshold of 5%. The flush still ran on the
selecting thread there, which was its cheapest form. The p99 is too noisy to show a difference. With it went a probe of ext4's behaviour, a file that had to be renewed hourly, a call and a notice.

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
