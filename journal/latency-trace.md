# Tracing slow messages

The report said how late a message was, and not where. Tails were explained by guesses.

| option | outcome |
| --- | --- |
| Stage times in each reply | Rejected: replies must be equal, and a thin link would pay for them. |
| Every replica records every commit | Rejected: about 8 million records for one run of a cell. |
| A replica prints the commits that were slow for it, and the report joins them by log index | Chosen. |

The tracer wraps the core and its wormhole port, so the protocol's code knows nothing of it. No machine's wall clock is
trusted. A replica takes its fastest recent notice as immediate, and a generator takes the answer, less half the measured round trip, of its fastest call in
10 s as the time of the commit. The first understates `cell_log` by the fastest round of the log.

A replica that waits for a core cannot see when its request arrived, so that wait appears in `network_in` or `cell_log`. The
kernel's scheduler statistics give it separately, as `core_wait`, from a baseline that is up to 100 ms older than the request.

## Rules in detail

`trace` in the report splits the latency of each group's 200 slowest messages above a quarter of the deadline. It
follows the vote that completed the quorum and the reply that completed the match, and names their hosts.

| stage | ends when |
| --- | --- |
| `client` | the generator submits the message |
| `network_in` | the deciding voter has read it; this includes the client's queue, and a proposer |
| `sync` | that voter has queued its write and its vote |
| `tally` | the coordinator appends the commit; this includes that write and the wormhole's flush |
| `cell_log` | the deciding replier reads the commit |
| `fetch`, `apply` | it has applied the batch, which it had not voted for, or had |
| `network_out` | the sender has 3 matching replies |
| `delivery` | every receiver has 3 matching copies |

`core_wait` overlaps these: it is about how long the voter or the replier was runnable without a core. `machines` has each host's
busy and stolen cores. A replica traces only commits that took it a quarter of the deadline, so less than that counts as
network time. So does a commit that has left the last 1 to 2 MiB of the replica's log. The machines' clocks are related through the commits' timestamps, to a few milliseconds.
