# The latency of one group

## Problem

The goal for `one-group.toml` was a p99 of 3 ms. **It is missed.** After the ordering was redesigned it was 8 to 12 ms on 8 cores,
where the release had 4.9 to 8.3 on 32, so we suspected a regression. [docs/performance.md](figures-before-0.4.0.md#one-group) has the final figures.

## Variants

All 7 hosts and the clients on one quiet machine with 8 cores and one disk. Runs of 20 s; times in ms.

| variant | p50 | p99 | CPU a message |
| --- | --- | --- | --- |
| the release, `bbc4acf` | 4.6, 5.0 | 9.6, 11.6 | 15.1, 15.9 |
| `7b5a6c6`, whose wormholes use C2; the second run was traced | 4.6, 5.1 | 11.4, 16.4 | 18.1, 20.5 |
| the same, with a burst of 64 unpaced rounds in place of 4 | 4.9 | 11.7 | 20.5 |
| the same, with C1 in the wormholes | 4.6 | 10.4 | 16.3 |
| the same, with C2 and `--data-dir /dev/shm` | 2.4 | 4.8 | 14.5 |

The difference was mostly the machine. **Wrong guess: the pacing of the log's rounds.** The disk is half of the latency.

## Stages

Read from a few messages in a `perf record` of the system calls, which itself slowed the run:

| stage | ms |
| --- | --- |
| the client wakes, signs, and writes to the fourth member | 0.4 to 0.6 |
| a replica wakes, decrypts and admits the request | 0.3 to 0.6 |
| its direct write | 0.2 to 0.8 |
| the wormhole's shared flush | 0.1 to 0.9 |
| votes, and the coordinator's append | 0.2 to 0.3 |
| the cell log's sync | 0.5 to 0.7 |
| acknowledgements and the commit notice | 0.3 |
| a replica wakes, applies and replies | 0.4 |

No timer is on this path. It has three disk operations and nine wake-ups in series, each with cold caches, and they add up to about 3 ms.
Some replicas also ran over 1 ms after their wake-up, although three quarters of the CPU time was idle. A p99 of 3 ms needs the batch's flush
and the log's sync to overlap, which changes what a vote promises. That was not built.

## A burst in a nearly idle group

10 messages/s in each group, and 25 times that for 3 s, on the same machine. One run each, as p50 / p99:

| variant | 1 group | 3 groups |
| --- | --- | --- |
| the release | 5.3 / 13.4 | 13 / 49 |
| `7b5a6c6` | 8.8 / 24.3 | 30 / 84 |
| with 64 unpaced rounds | 9.7 / 21.9 | |
| with C1 in the wormholes, as now | 5.0 / 10.1 | 27 / 69 |

C2 cost the 7 wormholes half a core at 83 messages/s, and a burst makes more code hot. Three bursts at once need all 8 cores. There the
release is faster, presumably because it left direct votes at a lower rate.
