# Members with nothing cached

## Problem

Three 4 GB runs ended with `lost_message`: one member was 58 to 118 entries behind when the checker's
5 s had passed. It was always a rebuilt member. A joiner writes with direct I/O, so it starts with
nothing in the page cache, and the read-back is 49,000 queries for as many different leaves.

## Lag or hang

A build whose checker waited 60 s and printed the wait showed lag: in `rebuild-4gb.toml
--overwrite-state` six members were current within 7 ms, and the rebuilt one after 3.5 s. With 1.5 GiB
on 8 cores nobody lagged, because CPU and not the disk limited the read-back there.

There were three causes.

- The ordering thread read one node at a time.
- Those reads went through the page cache, on a disk with 8 MiB of read-ahead. The rebuilt members read
  400 to 620 MB/s during the read-back.
- A further rebuild often began during the read-back. This disk serves one request at a time, so each
  read of 28 KiB waited for a write of 512 KiB.

## Options

| change | the slowest member's wait, one 4 GB run each |
| --- | --- |
| none | 3.5 s, beside a rebuild |
| direct reads of uncached nodes, and prefetching on 3 workers | 4.1 s, beside a rebuild; 220 to 290 MB/s read |
| 12 workers | 10 ms in two runs, with no rebuild beside it |

The last two rows differ in more than the workers, so the table does not isolate their gain. Six later
4 GB runs and one of 8 GB passed the unchanged check.

- **How to learn the keys.** The application is a pure function of its state, so a call on an empty
  state reveals the keys that depend only on the message. A method that lists them would be exact, but
  every application would have to write it. Predictions are made only while reads reach the device: each
  such read pays for 16 keys.
- **Waiting for the prefetch** keeps the thread voting and avoids reading a node twice. The first version
  waited without limit, and the simulator's scenario with paused workers stalled every client.
- **Not built:** buffered writes in the joiner (190 to 200 MB/s into fresh memory, against 1.4 to 1.8 GB/s
  direct); skipping queries on a member that lags (their replies are part of the state); slowing the group
  for a member that lags (a hostile one would).

## A fault in the checker

One run reported a member at index 8,014 of 8,181 without having waited for it. The checker waited on one
status and judged the next, and a joiner was admitted between the two. That is likelier than it seems,
since a joiner catches up just when the load ends. It now judges the status that it waited for.

## Uniform overwrites

Overwriting 83 records a second makes a checkpoint of about 35 MB every 6 s, on all members at once: 500
leaves of data, 370 of the index, 500 branches and the events. It was synced in bursts of 8 MiB, and each
checkpoint delayed messages by 35 to 100 ms. It is now paced.

Full collections took 40 to 100 ms whatever the live size (marking alone 28 to 34 ms), and a quorum of 4
out of 4 cannot hide one. They now wait while the group has a joiner. Young collections took 8 to 23 ms,
since they copied the memtable and the node cache; a leaf is now cached only at its second miss. Neither
change was measured alone.

1 GiB with overwrites, two rebuilds and two silent members, 22 s on 8 cores, alternately. The new build
has prefetching, pacing, packed restores, postponed collections and slow erasure. It also has the changes
to ordering and to the cell log of the same hour, but no direct votes.

| build | p99, ms | maximum, ms | rebuilds, s | loading, s |
| --- | --- | --- | --- | --- |
| old | 66.5, 53.3, 34.9 | 165, 148, 91 | 3.2, 3.3; 3.3, 3.4; 2.8, 3.2 | 52, 50, 43 |
| new | 15.5, 13.2, 16.3 | 29, 30, 69 | 3.8, 2.8; 3.5, 2.7; 3.4, 3.1 | 44, 41, 40 |

## The checkpoint pause

On a saturated machine (98 replicas on 8 cores) 424 pauses exceeded 5 ms. The thread's `schedstat` around
each showed a wait in the run queue of about that length or more in 415 of them, and no voluntary switch
in 367. The work itself takes 0.15 to 0.35 ms. The thread is preempted, not blocked. It could block on
the lock of the task queue while a worker held it, so that queue no longer has one.

## Loading

Loading runs at 30 MiB/s because all 7 replicas share one disk, and each writes every record 3.3 times:
in the batch log, in a leaf, and in the group's event stream, which holds 4 MiB of each 8 MiB checkpoint.
That is about 700 MB/s on a disk that writes 0.9 to 1.1 GB/s. An operation that generates records from a
seed would avoid two thirds of it, but would let a client write far more than its budget pays for.
