# The fleet on separate machines

The question was whether 300 groups meet the deadline on 35 hosts of 8 cores. They do not. The current
figures are in `docs/fleet-performance.md`; this is what the earlier runs taught us.

## CPU limits the fleet

At 60 groups per cell, a host has half an idle core, and the median is 152 to 194 ms. It is 90 to
150 ms before any attack, so removing the attackers would not meet the deadline. The system does not collapse: batches grow, CPU
per message falls from 14.5 ms at 10 groups to 7.7 ms at 60, and all 9.2 million messages complete.

The cost is per batch and per wake-up. One group costs 16.2 ms per message at 82 messages/s and
0.63 ms at 8,313. The fleet is the worst case for that: many groups, each with about one message per
batch. One process per replica means that no wake-up serves two groups.

At full size, replicas fetched 2.5 million batches for 3.1 million proposed. At 10 groups the ratio
is 0.12. Members that are short of CPU fetch what is already on its way, which costs more CPU. We did
not try to fix this.

Saturation also makes correct members look slow. 176 were excluded, mostly as `SLOW`; 95 exclusions
fell in the loading of the state. That commit lacked `6220a06`, which stops accusations of slowness
under bulk traffic. With that change, the second run still excluded 90, with 49 exclusions in the
loading. So an overloaded cell added rebuilds to its own load; `attacks.md` has the fix. With 30 groups or fewer, no correct member was excluded under attack.

## Wrong guesses

- **We expected a LAN.** An idle round trip takes 3 to 6 ms, so one idle group has a median of 12 ms.
  We found this only after the first runs, which used `round_trip_ms = 1`. Measure the network first.
- **We expected disk stalls to set the tail.** At 10 groups, state in memory moved p99 only from 37 to
  32 ms, and the maximum from 147 to 79 ms (one run each, on different machines). The wormhole's timer
  was still 53 ms late once, with no disk at all.
- **We expected latency to rise steadily with the groups.** 15 groups were slower than 20, on other
  machines. Differences between machines are as large as that step.
- **We expected the wide-area tail to be CPU.** Going from 30 to 10 groups freed 2.8 cores per host,
  but p99.99 only fell from 421 to about 330 ms. The tail begins with the attacks, and only in the groups
  under `slow` with `censor` and `equivocate` with `lie`. We did not find out why.
- **We expected a generator with 4 idle cores to add no latency.** 3 cells had a median of 23.5 ms with
  one generator, and of 9.9 ms with three. Send lateness, 0.1 ms at the median, did not show it. We
  suspect the generator machine's tunnel. All runs above 833 messages/s per generator include this
  delay, which is small beside the full fleet's 150 ms but not beside a p99 of 20 ms.
- **We took `worst:1` for a simultaneous kill.** Saturated hosts killed up to 1.6 s late, probably
  because they first fetch the ranking from a generator. The report's `last_view_ms` of 1,601 then
  measures the benchmark. `kill-300-fixed.toml` names its slots, and its kills fall within 21 ms.
- **We expected idle CPU to bring the last view under 100 ms.** At a tenth of the load, the median
  fell from 82 to 37 ms, but the last view only from 290 to 217 ms. Each host starts 8 or 9 JVMs at
  that moment, which may be the cause. Some views appear 59 ms before their kill, so the clocks are
  too coarse for a 100 ms target.

## Violations that were reported

- **`lost_message`, twice, in `rebuild-4gb.toml`.** One member ended at index 29,957 of 30,015, and in
  the other run at 21,622 of 21,740. Their earlier samples (29,302 and 21,013) show that they were
  advancing through the final read-back when the checker's 5 s timeout ended. Both machines had
  stolen CPU. We read this as lag, but did not see them finish. The checker is unchanged, and the runs
  count as failed.
- **`stolen_key_accepted`, 1 of 1,050,574 connections, in the first full-size run.** The probes ran
  from 2.3 to 12.3 s after the key's removal, and the key must be refused after 10 s. Another slot had
  been joining since before the removal, and became a member 0.4 s after the probes began. It may have
  answered from its older view. The report could not tell, so it now names the slot and the time.
  The second full-size run had no such answer. By the code it was within the lease: both ports answer
  only a key of the replica's newest view, and views only advance. A replica that answered after 10 s
  would also have answered the 15 rounds of probes before, on each port. One answer fits one round.

## What worked

Power loss on all hosts lost nothing, twice, and 210 replicas served again in 8 to 9 s. The loss of
the coordinator's host made no message late. A 4 GB rebuild fills the link with 100 to 170 MiB of
memory per replica. The control channel never passed 19% of its budget.

## Restarts without a fault

Each full-size run restarted 8 to 12 replicas while the state was loaded, and 11 of 12 left no message.
We first suspected a malformed call, or a false alarm of the exit watcher. Their last counters showed a missing batch instead.

- **The message was lost** because the event loop closed the wormhole's socket before the exception reached the
  handler that prints it. On a busy host the wormhole's SIGKILL came first. The loop now reports before it closes.
- **The restart** was the rule for a batch that no peer supplies within 4 s. Those hosts received 150 MB/s, and
  the answers were only queued. The rule now counts only the time in which the replica hears a quorum promptly.

With one host capped at 100 Mbit/s while 28 groups loaded 8 MiB each, one run of each build:

| build | restarts | with a message | correct members excluded |
| --- | --- | --- | --- |
| before | 27 | 2 | 7 |
| after | 0 | | 0 |

Left: such a member asks all 6 peers for up to 64 batches twice a second, which adds to the congestion.

## A message that took 3.5 s

Its group had two silent members and a joiner, so it needed the other four. It stalled from 345.0 s until the joiner's
admission at 348.5 s. One of the four was on a host that had lost 2 cores to the hypervisor, and whose traffic fell to a
third for those seconds. We infer that its wormhole lagged, so that its replica voted in an old view.

In the stall's first second, every host of the cell sent 1.2 MB more on the control channel. That fits 6 elections: at each, a host
sent its last 64 direct votes for each of 60 groups again, mostly votes that had followed their own commit. Only those of the last 6 election timeouts are now
resent. The stall was not reproduced, so the gain is not measured. A group that has used up its fault budget still waits for its slowest host.

## Four sites

We traced each request of 5 groups on hosts of 4 cores, with the attacks of `wan-attack-10.toml`.

**Stalls of 230 ms under `equivocate`.** After a view, two hostile lanes commit up to 8 batches that their victims lack. With over 4
gaps, a member asked one peer for each, and waited 8 hedge delays (176 ms there) before it asked another. It now asks three
peers for up to 8 gaps, and the longer wait no longer grows with the round trip. The group's slowest request fell from 251 ms in one run to 108 in another.

**The alarm storm** is in [client-proposer-evidence.md](client-proposer-evidence.md#a-proposer-that-is-slow-from-the-start).

## Figures of earlier commits

The workloads that were used only here are in `workloads/fleet/` of `4439cb5`. Latencies are in ms, and CPU is in ms per message.

`muravia.toml` on 35 hosts, of 9,216,852 messages. The first five differ mainly in the CPU share of joiners and suspects
([background-cpu.md](background-cpu.md)). The runs of `5e6258a` and `121be95` served state to 5 stolen keys, each within its lease.

| commit | expired | late | p50 | p99 | max | CPU | correct members excluded |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `1cd7faa` | 0 | 1,045,916 | 87 | 377 | 3,455 | 7.7 | 0 |
| `fa94dbe` | 0 | 698,970 | 72 | 364 | 1,766 | 7.4 | 0 |
| `5e6258a` | 7,447 | 1,498,883 | 85 | 2,079 | 19,218 | 7.7 | 19 |
| `5e6258a` | 57,801 | 1,390,560 | 79 | 5,665 | 61,571 | 7.7 | 16 |
| `121be95` | 0 | 516,278 | 66 | 321 | 3,031 | 7.4 | 0 |
| `fa08da6`, 6 generators | 0 | 2,963,180 | 152 | 1,137 | 8,372 | 7.7 | 90 |

One cell with fewer groups, the same faults and one generator, at `0e1920b`, before direct votes:

| groups | sent | late | p50 | p99 | max | CPU | idle cores per host | hosts for 300 groups |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10, state in memory | 305,486 | 0 | 11 | 32 | 79 | 12.3 | 5.3 | |
| 10 | 305,486 | 0 | 13 | 37 | 147 | 14.5 | 4.6 | 210 |
| 15 | 455,944 | 1 | 28 | 89 | 235 | 13.7 | 3.7 | 140 |
| 20 | 612,205 | 35 | 25 | 82 | 310 | 12.7 | 2.9 | 105 |
| 30 | 918,434 | 35 | 32 | 97 | 267 | 12.0 | 1.8 | 70 |

| workload | commit | result |
| --- | --- | --- |
| `wan-attack-10.toml` | `0e1920b`, twice; `5e6258a` | 90, 469 and 4,270 late; p99.99 of 323, 337 and 743 |
| `wan-site-cut-10.toml` | `0e1920b`, `5e6258a` | 57 and 8 late |
| the coordinator's power loss, 10 groups | `0e1920b`, twice | none late; max 158 and 183 |
| `rebuild-4gb.toml` | four commits before direct votes | 223 to 300 MB/s in 6 rebuilds; 76 and 88 into a host that lost 2 to 3 cores |
| one hour | `2361202` | 6,505 of 9,023,616 late; p99 112, max 624; resident memory level, from 23.1 to 23.5 GiB |

**The link rate was a wrong guess too.** Those rebuilds were called "at the link rate", against 191 to 243 MB/s measured on other machines at another time.
Measured on the same machines just before the run, it is 427 to 687 MB/s, and the rebuild reaches half of it.

## Four sites with direct votes and the handover

The figures are in [an entry of their own](fleet-figures-before-0.4.0.md#four-sites), one run each. Release 0.1.0 had 1,393 late and a p99.99 of 381 ms under attack,
and none late at the cut, with a maximum of 191 ms. It had hosts of 8 cores and its clients in another site, so the comparison is loose.

The round trips were 10 ms for sites 1-4 and 2-3, 15 ms for 1-2 and 3-4, and 20 ms for 1-3 and 2-4. Site 4 has one host, and site 1 the clients.

- **The coordinator settles where it should.** In the run with the cut it was in site 2, which reaches a quorum in 10 ms, in term 2.
  After the cut it was in site 4, which needs 15 ms against 20 from the others, in term 4.
- **The cut's 30 late messages** spent a mean of 196 ms in `tally` and `cell_log`. The site's three links were cut one after another within a second.
- **Under attack** the slowest messages spent 90 to 125 ms in those two stages, mostly while the first reactive rebuilds ran. Rounds on three hosts
  then waited 2 to 3 ms for a core.
- **`RoundPacer` probably causes that tail.** With its gain set to 0 on `76b6104`, one run had a p50 of 41 ms, a p99 of 54, a p99.99 of 89 and a maximum
  of 116, for 11% more CPU. The hosts were about half idle, so a wait of over 0.8 ms does not prove a lack of cores. A full cell needs the pacer, so it
  stays. Pacing only while the host has little idle time was not tried.

## Open leads

- **Memory rose for the whole hour at `4439cb5`,** and had been level at `2361202`. Between them the wormhole moved from the serial collector to G1. The replicas' PSS stayed level. In a 200 s run on one machine, a wormhole's live heap was 18 and 21 MB at the start and the end, with the same object counts, and the resident size of one of the 7 rose by 61 MiB in one step. So G1 probably expands the heap, up to its limit of 1 GiB, without a leak. That run had 27 late messages of 527,082, with the state in memory.
- **On 21 hosts, 7 correct members were excluded as `EQUIVOCATING`.** We suspect the rule for a lane that stays open for 2 s while others commit, which an overloaded proposer also meets.
- **A 4 GB transfer from 4 sources** runs at half the rate of one from 6.

## One cell before shards

`cell.toml` has 1,039,790 messages. Its goals are none late, a p99 of 20 and 3 ms of CPU; **every run misses all three**. The release,
`bbc4acf`, ran directly before or after on three of the five cells. Its benchmark is lighter: it sends no claims and follows no group stream.

| cell | commit | late | p50 | p99 | max | CPU | the release: late | p99 | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `7521c66` | 5 | 41 | 97 | 207 | 5.4 | 80,240 | 348 | 7.6 |
| 2 | `cdad5ab` | 598 | 41 | 101 | 380 | 5.5 | 55,241 | 286 | 7.6 |
| 3 | `cdad5ab` | 1 | 37 | 88 | 205 | 5.4 | 43,909 | 315 | 7.5 |
| 4 | `915553a` | 1,777 | 34 | 107 | 461 | 5.3 | | | |
| 5 | `915553a` | 409 | 47 | 115 | 348 | 5.4 | | | |

A host has about 5.5 busy cores, and a replica 95 MiB. On cells 4 and 5 the slowest messages waited for an election, after the hypervisor
took cores from the coordinator. Cell 2's log stalled once without one. Much of the median is the [spacing of rounds](round-pacing.md) on a busy host.
The 24 attackers that send garbage now stay down until their rebuild, where the release restarted them, so they attack for less of the run.
