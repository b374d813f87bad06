# One view of the fleet, and HTTP

A console saw one group at a time, and only Java could connect. The rejected options below were reasoned about, not built.

## Snapshots

The state has no old versions, so each page is read at its own position, and a restart must know which updates each page includes.

- All pages first, then the stream without the updates that they include. The cursor needs a position for each page: 254 for 260,000 points.
- Chosen: insert each page where the stream reaches its position, and omit the updates of points that are not yet listed. The cursor needs one point. The price is that
  "state before changes" holds for each point, not for the whole output.

A reply's log index does not order a query among the updates of its entry. So the query stands between two reads of the stream's end, and is repeated if they differ.

## Filters

Asking the application would need a worker's round trip for each event, so a filter compares bytes at offsets. Members cut runs of excluded events differently, so the
client takes the third-highest end. The first design moved the cursor there. But such a position has no agreed log entry, and would miss a restore. Members therefore send every 256th event anyway.

## HTTP

Short event ids would need durable state in `serve`. A whole cursor of 300 groups has several KB, too much for each of 25,000 events a second, so a message holds an array.
Idempotency keys in a file of `serve` would leave a window between the commit and the write, so the group stores them.

| read, p50 and p99 in µs | run 1, cold | run 2 | run 3 |
| --- | --- | --- | --- |
| Java | 2,749; 7,044 | 1,966; 6,054 | 1,775; 3,884 |
| HTTP | 3,648; 8,254 | 2,520; 6,637 | 2,183; 5,723 |
| `/v1/groups` with 60 entries, which needs no group | 926; 4,083 | 558; 2,745 | 444; 1,317 |

The difference of the percentiles is under 2 ms. The last row exceeds that in the first two runs, on a busy machine.

## The worst gap

260,000 alarms took 3.0 to 3.5 s in Java, 3.7 to 4.3 s over HTTP, and 8.2 to 9.4 s on the command line, which read the whole list before it formatted a line.
It now prints pages as they arrive. That gain is not yet measured. Formatting 260,000 lines takes 1.8 to 1.9 s, and these guesses did not explain the gap:

| guess | result for 260,000 lines |
| --- | --- |
| `Instant.toString` is slow | 126 to 172 ms, and 121 to 126 ms through `LocalDateTime`; reverted |
| one write for each line | 192 to 269 ms in all |
| the launcher's C1 | 1.3 to 1.4 s with C2; not adopted |

## Memory

The `memory` mode of `experiments/fleet-view/run` first timed out, because `dev` read all of its descriptors for each of 4,200 ports that it reserved.
It now does that once for each replica. Each row is one run with 300 groups and 69,000 alarms, with the cell and the clients on 5 cores of a busy machine.

| shards | peak resident memory of `watch` | threads | outcome |
| --- | --- | --- | --- |
| 5 | 127 MiB | 46 | all alarms arrived |
| 25 | 128 MiB | 39 | not all arrived within the 30 s timeout; 175 replicas shared the 5 cores |

## The speed of lists and snapshots

| entries in one group | Java | HTTP | command line, with its start |
| --- | --- | --- | --- |
| a list of 2,600 points | 37 to 94 ms | 69 to 387 ms | 1.5 to 1.8 s |
| a snapshot of them | 38 to 57 ms | 123 to 174 ms | 1.6 to 2.0 s |
| a list of 260,000 points | 1.8 to 2.2 s | 2.2 to 2.5 s | 4.7 to 5.1 s |
| a snapshot of them | 1.9 to 2.2 s | 1.9 to 2.7 s | 5.2 to 5.9 s |

With 60 groups, `serve` kept up with 30,000 updates a second, and streamed a backlog at 126,000 to 135,000. It raised a read's 99th percentile by 0.6 to 1.8 ms.
Each range is three runs of `experiments/fleet-view/run`, with the cell's data in memory, on a shared machine with 32 cores and a load of 25 to 60.
The command line's lists were timed without their overlap of reading and printing.

`watch` followed 69,000 alarms of 300 groups, in one cell of 5 shards, with a peak of 127 MiB of resident memory (one run).
