# Why the avalanche of `grid-shard.toml` takes seconds

**On 16 cores, the benchmark's own clients and links leave the replicas under 3 cores.** The product adds three faults, of which one is fixed. Commands were seconds late in every variant. [The next entry](avalanche-window.md) treats the instrument and the other two.

## Ablations

`grid-shard.toml` with 15 s of warm-up, the avalanche at 5 s, 20 s in all, 2 silent members from 1 s, no other fault and no planned rebuild, on tmpfs. The build is `d839b36e`.
**The 16 cores were shared with other work on a crowded machine** (load average 30 to 190), and each figure is one run. Trust the counts more than the times.

| variant | slowest alarm, s | slowest command, s | late commands of 1,018 | payload, MB/s | allocated, kB a message |
| --- | --- | --- | --- | --- | --- |
| as above | 8.5; 12.6 | 7.1; 8.9 | 443; 534 | 80; 92 | 21; 23 |
| no loss | 9.6 | 7.5 | 499 | 96 | 23 |
| no `[network]` | 3.5 | 3.0 | 154 | 64 | 15 |
| 2 followers | 2.1 | 1.6 | 82 | 29 | 13 |
| with the fix below | 10.2; 5.7 | 7.7; 4.0 | 472; 297 | 70; 66 | 17; 15 |

So loss is not the cause (with BBR), and the time follows the followers' traffic. Two further runs met load averages of 370 and 620, and correct members crashed in both after the traffic; that was not traced.

- **Without silent members** the avalanche was no faster, but that run shows nothing more.
- **With the cell on 8 cores, and the clients and links on 8 others,** the cell answered within 70 ms again (median) from the fourth second, while the followers took up to 11 s.

## Where the cores go

| threads, in the avalanche of the first run | priority | cores |
| --- | --- | --- |
| the 6 emulated links, at 170,000 segments a second | real-time | 3.5 |
| the clients, with their collector | real-time | at least 3.4 |
| `ordering` and `link-io` of all replicas | normal | 2.7; they wait for about 9 |

An ordering thread gets a fifth of a core, which is what it uses before the avalanche. In the [loopback measurement](io-threads.md#measurements) it used four fifths, beside two I/O threads,
since the cell had 19 cores of its own. The floor probe is real-time too, so it is never late. This workload needs separate cores for the cell, and was not run that way on a quiet machine.

## Faults of the product

1. **Distance disabled [pages](event-pages.md). Fixed.** Pages need a stream window of 1 MiB. The window came from the latency of requests, which counts 30 ms as transfer time: about 120 kB (calculated).
   It grows with a subscription's rate, but one group's 2,700 alarms are too few. So every member encoded and sent every alarm singly to each follower. A link that is not thin now uses `LinkProbe`'s rate, which excludes the distance.
   That ignores 4 ms of a request's transit, where a near client already ignores its first 3 hedge delays and 10 ms. A follower whose only request was not measured keeps the small window.
2. **Commands wait behind their group's unapplied entries.** In the first 4 s a command commits in about 90 ms (median), and its third reply follows 0.3 to 2.5 s later. So `BacklogGate` does not bound the backlog on starved hosts.
   From reading, it has two leaks: the member with the shortest backlog can propose for all, and a substation's urgent result releases its earlier requests.
3. **A late command waits for a second commit.** A substation's listener gets it 1 to 3 s after the console's answer. From reading, this is `RevocationCheck`: a command that is over 200 ms old causes a query, which passes the same backlog behind the substation's requests in flight.

The time "until the deciding voter has read it" includes the wait in the client's queue. It belongs to alarms and telemetry, which the intervals and the gate hold back by design, and says little about commands.
