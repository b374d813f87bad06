# Spacing a replica's rounds

With one kind of vote, the cell was as saturated as before, and later: 31% of `cell.toml`'s messages. The trace put most of a late
message's time before the vote and after the commit, and `core_wait` at over 200 ms.

The expectation was that saturation batches by itself, since requests gather while a replica waits for a core. It does so only for
the replicas that exceed their fair share. The others are scheduled at once, pay the full cost of cold caches for each
request, and leave the busy groups without a core.

A 100 s version of `cell.toml` on 7 hosts of 8 cores, one run each. The first row is of a build that was a few commits older.

| rounds | late of 540,436 | p50 / p99 ms | replicas' cores a host before the attacks | p50 then |
| --- | --- | --- | --- | --- |
| at every event | 226,377 | 151 / 2,041 | 4.2 | 26 |
| always 20 ms apart | 20,106 | 86 / 249 | 3.1 | 42 |
| 10 times the wait for a core apart, up to 20 ms | 32,167 | 78 / 556 | 3.9 | 32 |

The last was kept, since it should add nothing on a host that has cores to spare.

## Steadier pacing

On a later build, on which the attacks cost less, one run each. The second also limited the client's interval to 30 ms, so the
row's gain is of both. Most of the first row's late messages came in one stall of one generator's network.

| tolerated wait, gain, sample, samples to fall | late | p50 / p99 / max ms | CPU ms a message |
| --- | --- | --- | --- |
| 0.5 ms, 10, 200 ms, 6 | 388 | 36 / 105 / 538 | 5.9 |
| 0.8 ms, 30, 100 ms, 30 (kept) | 0 | 41 / 81 / 166 | 5.3 |

**Wrong guess: that it adds nothing on a host with cores to spare.** Threads also wait on a half-idle virtual machine. Over four sites,
p99.99 was 132 ms with pacing and 89 without, and one run of `peak.toml` had no late message only without it. Requiring a low idle time as
well is untried; under a CPU set or a quota, the machine's idle time would mislead.

## Real-time threads stall the network

Two stalls looked like the network's, and coincided with a long-running real-time thread. Such a thread keeps the kernel's per-core
workers from running.

- A generator's groups were all late at once, for up to 230 ms. Its threads, the collector's included, had real-time priority, which
  only a shared machine needs. Without it the next run had 167 late messages in place of 382. One such stall came again later.
- Pings to one host took 85 to 114 ms every 31 s, which fits the period of the cell log's snapshots. The thread that encodes them now
  has ordinary priority. The next two runs had no ping over 80 ms in the measured time, but neither had two of the three before, so
  the gain is not established.

## What is left

Nearly all late messages of a full `cell.toml` come in one stall of the cell log. In two runs the hypervisor took 1 to 2 cores from the
coordinator, and the election then needed two terms. The election timeout also grows with the round trips, which are long on a busy host.

## Rules in detail

A replica's ordering thread works in rounds. It reads every link that has input, applies what has committed, and then writes once to the batch log,
to the wormhole and to each link. An idle shard runs a round as soon as something arrives. From 300 log entries a second, a replica that has voted waits for its next
commit, at most 9 ms, so that several requests share those costs. A host's shards get their commits together, so they also share a flush. There is no wait while a [worker](../docs/tasks/applications.md#how-a-call-runs) makes calls.

Another thread performs the batch log's writes and syncs, and then passes the round's votes to the wormhole. While the disk is slow, the replica goes on
answering, and new batches gather for one larger write. The ordering thread still reads a batch itself if it is older than the log's last 16 MiB.
