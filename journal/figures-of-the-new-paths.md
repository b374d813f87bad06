# What the new commit path, I/O threads and flow control measure on one machine

**A cell under attack had more late messages and used more CPU at `d839b36e` than at `165f9e50`, in all three pairs.** One group is as fast as before, and its substation may act on a command after half the time.

## Method

The commits alternated, the old one first, on a virtual machine of 32 cores (AMD EPYC) with one disk, which ran nothing else. Each workload had a new machine, whose host had other tenants.
`d839b36e` precedes [the fix of a lagging member's fetches](bugs/fetch-retries-exclude-member.md). Times are p50 / p99 / max in ms.

Each commit ran its own benchmark. The old one has no floor probe, whose syncs share the disk. It also ends a command's time one commit earlier, so it counts fewer commands as late. The claim's column is the one to compare.

## A cell

`cell.toml` was cut to 60 s after its 45 s of warm-up, so that three pairs took 22 minutes. The burst moved from second 70 to 40. The ordered rebuild at second 130 and `min_rebuilds` were dropped.
Compilation and the burst therefore weigh more than in [the full runs](cost-of-the-fixes-after-0.4.0.md). Every run sent 340,769 messages in 5 shards.

| pair | commit | stolen cores | late; commands | a message | a claim | the floor; late of 1,215 | CPU a message; of it, wormholes | longest sync |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `165f9e50` | 4.0 | 8,130; 37 | 55 / 246 / 418 | 100 / 254 / 423 | | 2.17; 0.37 | 154 |
| 1 | `d839b36e` | 10.9 | 220,401; 11,223 | 279 / 4,485 / 10,969 | 312 / 6,447 / 10,920 | 72 / 1,280 / 1,553; 291 | 2.37; 0.47 | 441 |
| 2 | `165f9e50` | 2.4 | 39; 0 | 35 / 128 / 244 | 64 / 177 / 274 | | 2.20; 0.38 | 327 |
| 2 | `d839b36e`, traced | 2.5 | 2,985; 170 | 30 / 189 / 567 | 30 / 196 / 563 | 8.7 / 42 / 250; 2 | 2.73; 0.50 | 250 |
| 3 | `165f9e50` | 0.1 | 353; 20 | 19 / 66 / 260 | 37 / 103 / 326 | | 2.27; 0.41 | 141 |
| 3 | `d839b36e` | 3.9 | 4,490; 296 | 38 / 210 / 650 | 39 / 223 / 813 | 11 / 96 / 155; 0 | 2.73; 0.50 | 265 |

Every run failed its expectations of lateness and p99. None had another violation or excluded a correct member. In the first run of `d839b36e`, 38 messages did not complete, and the report named the generator as a bottleneck.

- **The machine was noisy, and more so for the new commit.** Only pair 2 had equal stolen time, and there the new commit ran with `--time-breakdown`, which may perturb it. So the size of the loss in latency is uncertain.
- **The median CPU rose by 24%,** and all three runs lie above the old range. The untraced third run cost as much as the traced one. No profile attributes the rise to a change.
- In runs 2 and 3 the median is 3.4 and 3.5 times the floor's, and the p99 4.5 and 2.2 times. The target is 1.5. Most of their late messages were sent in the burst, while the probe was almost never late.

## Where the time goes

Run 2 of `d839b36e`: means in ms, over 9,944 sampled messages without commands. The limit is the floor probe's median. The table of phases was not kept.

| until | limit | p45 to p55 | up to p90 | p90 to p99 | slowest 1% |
| --- | --- | --- | --- | --- | --- |
| the generator submits it | 0.0 | 0.2 | 0.2 | 0.2 | 0.1 |
| the deciding voter has read it | 0.1 | 11.0 | 12.0 | 40.8 | 90.5 |
| that voter has queued its write and vote | 0.0 | 1.7 | 2.2 | 8.4 | 7.6 |
| the deciding replier has the commit | 8.5 | 14.8 | 14.0 | 26.3 | 76.2 |
| it has fetched and applied the message | 0.0 | 2.0 | 2.5 | 12.3 | 20.6 |
| the sender has 3 replies | 0.1 | -0.7 | -0.7 | 4.0 | 7.5 |
| each receiver has 3 copies | 0.0 | 0.0 | 0.0 | 0.1 | 0.1 |
| a message | 8.7 | 29.0 | 30.1 | 92.2 | 202.6 |
| of that, an ordering thread waited for a core | 0.0 | 20.1 | 20.9 | 53.0 | 82.9 |

The machine spent 40% computing, 22% in the kernel, 19% waiting for the disk, 8% stolen and 12% idle. The disk was busy for 98% of the time.

| a host's threads | cores running | waiting for a core |
| --- | --- | --- |
| `ordering` | 0.98 | 1.15 |
| the compilers | 0.24 | 0.51 |
| `java` | 0.24 | 0.01 |
| `batch-log` | 0.16 | 0.58 |
| `link-io` | 0.14 | 0.49 |
| `segment` and `log-copy` | 0.15 | 0.02 |

**Why the last were last.** At least 80 of the slowest 100 were sent in seconds 39 to 48, at the burst, and host 3 cast the deciding vote for 45.
The largest excess over the limit precedes the voter's read, and ordering threads wait for a core longer than they run. Less CPU a message is the next step.

## One group

`one-group.toml --duration 30`, with 2,449 messages. Every run passed without a late message, and at most 0.12 cores were stolen.

| pair | commit | a message | a claim | the floor | CPU a message; of it, wormholes |
| --- | --- | --- | --- | --- | --- |
| 1 | `165f9e50` | 4.2 / 14.1 / 22.9 | 8.6 / 30.5 / 32.0 | | 14.3; 8.0 |
| 1 | `d839b36e` | 4.3 / 7.7 / 12.7 | 4.9 / 8.8 / 9.6 | 2.2 / 4.2 / 7.6 | 16.0; 9.0 |
| 2 | `165f9e50` | 4.4 / 7.5 / 24.6 | 8.9 / 13.7 / 13.9 | | 14.6; 8.2 |
| 2 | `d839b36e` | 3.9 / 5.8 / 14.0 | 4.6 / 5.8 / 6.0 | 2.0 / 3.6 / 6.0 | 14.6; 8.2 |
| 3 | `165f9e50` | 4.0 / 6.8 / 12.9 | 8.2 / 14.1 / 14.3 | | 13.3; 7.5 |
| 3 | `d839b36e` | 3.9 / 8.6 / 15.0 | 4.6 / 9.4 / 10.6 | 2.1 / 4.4 / 8.0 | 15.2; 8.5 |

The ranges of a message's p50 and p99 overlap. The median CPU rose by 6%. The gain of the claim is what a [standing claim](standing-claims.md) saves: one commit.
