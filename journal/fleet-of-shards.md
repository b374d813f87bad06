# The full fleet in shards

## Questions for one cell

[The first runs on separate machines](shards-on-separate-machines.md) left three questions that decide the fleet's run. One machine cannot answer them:
its 7 hosts share a disk, which bounds loading at 15 MiB/s, and it has no hypervisor between the hosts.

1. Are the late messages of 100 groups the product's or the hypervisor's? A real-time thread on each core of each machine, the generators' too, logs its late wake-ups.
2. Do 60 groups do better than 100? That decides between 35 and 21 hosts.
3. How much live state do the disks hold, how long does it take to load, and what does it cost in latency?

The smallest set of machines is 7 hosts of 8 cores and 3 generators of 6.

## Answers

One run each at `58adcc4a`, with the data on each machine's root disk:

| workload | late | p50 | p99 | max | CPU a message | a host's stolen cores | the longest late wake-up |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `cell.toml` | 58 of 1,039,790 | 26 | 90 | 249 | 2.08 | 0.6 to 2.1 | 95 ms |
| `fleet/cell-100.toml` | 3,118 of 1,734,557 | 33 | 119 | 1,063 | 1.55 | 0.6 to 2.3 | 64 ms |

- **Wrong guess: the hypervisor stops a machine for 200 ms.** It slows every hop. In each late second of the 100 groups, and in 2 of the 3 of the 60, some machine lost over 3 cores.
- The slowest messages of the 100 groups came from one generator, which lost over 3 of its 6 cores. Its tunnel dropped 9,498 packets over both runs, and no other machine's dropped more than 2.
- **The client seems to double a slow period.** While slot 6 was rebuilt beside 2 silent members, all 4 other hosts had to vote, and one of them lost over 4 cores.
  The late messages then spent about 100 ms before a voter read them, and about 100 ms in the tally, though no probe's round trip exceeded 60 ms.
  That fits `RequestPacer`, which takes a slow host for a queue and holds a message for about one latency; a full session window of 4 would do the same.
  It is an inference. Three variants are worth comparing, and none has run: no pacer, requests spread evenly over the window, and a window of 16.
  [Shorter intervals lost](storms.md) on saturated hosts, before shards and the members' backoff.
- 100 groups of 48 MiB loaded in 78 s, or 61 MiB/s, and took 12 to 13 GB of a host's 24. That run's latencies were not collected.

## The fleet's question

Is any message of `muravia.toml` late, with cold and with live state, and what does the control channel carry? One machine has a tenth of the cores that this needs.
A cell does not carry 100 groups on time, so the fleet takes 35 hosts of 8 cores. With 17 generators of 4 cores, each tunnel carries half of the load at which one dropped packets.
At 2.6 bytes on disk for each byte of state, 112 MiB a group leaves a host 6 GB for its rebuilds.

## The fleet's runs

[Another entry](figures-before-0.5.0.md#the-full-fleet) has the figures of the run with live state. The run with cold state, also of `69c557df`, had 847 late commands, a p50 of 30 ms, a p99 of 125, a maximum of 1,445,
2.0 ms of CPU a message, rebuilds of up to 18 s, and one correct replica that restarted. [A later run](time-breakdown.md) has replaced it in the manual. **With 24,410 late messages, shards did worse than release 0.3.0's 6,579**, at a similar p99 and about 40% of the CPU.
The two runs had different machines and were not alternated, so this neither shows nor excludes a regression.

- **One cell did not predict the fleet.** In one cell no probe's round trip exceeded 118 ms. Here the longest was 599 ms with cold state, and over a second with live state.
  The probes share the tunnels with our own packets, so they do not separate the machines from the load.
- 137 of the 360 seconds had a late message with cold state, and 189 with live state. In the first 80 s of the cold run, the slowest probes of those seconds mostly ended at one generator or at one host.
  In the first 24 s of the live run they ended at another generator. The later seconds, and the live run's slowest message, were not traced.
- A late message of the cold run spent a mean of 153 ms before a voter read it, 172 in the tally and 67 on its way back. With live state those were 553, 93 and 150.
- 33 GiB loaded in 147 s. Four hosts that were sampled early in the run had 11 GB free, so their disks would have held more.
- **Our mistake: the machines were released before the records of 2 and of 4 hosts had been copied.** The reports were merged with `--failed-hosts`, although those hosts ran to the end.
  So the reports have `ineffective_fault`, and would not show a violation that only those hosts' records prove.
