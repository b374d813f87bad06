# Admission by measured capacity

## Problem

A host ran up to 4 transfers at once, because `link_mbit_s` defaulted to 10,000. Nobody measured it, and
the disk was not in the model. On 7 loaded hosts, rebuilds of 4 GB took 42 to 260 s against a deadline of
60 s, and `plan` called that deployment feasible.

## Options

| source of the rate | why, or why not |
| --- | --- |
| the inventory alone | the fault above |
| the interface's `speed` in sysfs | virtual interfaces report -1, and it shows no shaping between sites |
| the mean of recent transfers, as joiners report it | a hostile joiner or source lowers it, and so delays every other group's rebuilds |
| the duration of rebuilds in the cell log | trusted times, but the same attack: a joiner only has to stall |
| **probes by the launcher, raised by kernel counters** | chosen |

The first four were rejected by argument, and not built.

- **Disk**: direct writes of random data for 250 ms or 256 MiB, and a sync, before any replica runs.
- **Link**: the host reads zeros from all its peers at once for 300 ms. It needs 3 senders, so it runs once
  the cell has a coordinator, and again every 30 s until it has had them. The root process interprets no
  byte, serves only its cell's addresses, and each at most once in 30 s.
- **Refinement**: every 2 s the kernel's counts of written sectors and received bytes give a rate that the
  device has really reached. Every measurement is a lower bound, so the highest of the last 3 probes and the traffic since counts.
  A replica lowers a rate only by competing with all 3.

The wormhole gets 80% of the lowest of disk, link and `link_mbit_s`.

| device, on a busy shared machine | reference | probe, 3 runs |
| --- | --- | --- |
| loopback shaped to 100 Mbit/s with `tbf`, 6 senders | 12.5 MB/s with headers | 11.5, 11.6, 11.8 MB/s |
| the same at 1 Gbit/s | 125 MB/s with headers | 108, 109, 111 MB/s |
| a virtual disk | `dd` of 1 GiB, direct: 997, 1,400, 1,300 MB/s | 654, 2,281, 2,070 MB/s |

The disk probe was off by up to 1.6 times in either direction. Admission leaves a factor of 3.

## Refuse or alarm

The first design had `start` refuse slow rates. That turns one noisy probe on a returning host into a lost
member of every group. So only `format` refuses, when no data is at stake, and only if the best of 5 probes
cannot store one state of `state_mib` within T_D. A running host prints a warning, and the wormhole raises the alarm.

## Limits

- A probe of 250 ms sees a disk's burst rate. An SSD's write cache or a cloud volume's burst credit makes it
  too high. `link_mbit_s` caps it, and after an `overdue` rebuild [repeated probes lower it](bugs/transfer-rate-never-falls.md).
- The rate is of the devices. A transfer that is short of CPU is slower.

## Rules in detail

### Admission

A rebuild that is due waits until its host has room. The oldest slot goes first.

| limit of one host | value |
| --- | --- |
| joiners | 8 (`transfers_per_host`) |
| their states together | what the host's measured rate transfers in T_D / 3, or one state of any size |
| disk space | 1.25 states and 32 MiB must be free for each of its rebuilds, or there is only one |

- Every joiner counts, restarts and overdue ones too. One stops counting after 2.5 s of silence, 5 s without
  progress, or T_D plus 8 times what its state takes at that rate, at most 9 × T_D. Its own exit does not renew that
  time. A member that exits while a rebuild is waiting does not count at all.
- A state below a sixteenth of the byte limit waits for no large one.
- A state's size is the third largest that the slots report, so 2 hostile members cannot choose it. A slot whose member has left keeps the shard's size.
- A rebuild within T_D / 2 of its bound, or on an unreachable host, starts regardless, and the member leaves at its bound.
  The host still starts the new replica only within its disk space and, once the slot has no member, within the other two limits.
- A rebuild that exits on a full disk loses its partial copy, unless [its wipe must wait](restores-and-deleted-state.md#rules-in-detail), and waits for admission again.
- `TRANSFER_TOO_SLOW` names a host whose rate cannot transfer the largest state in T_D, or all states in 7 intervals.

### Measured rates

At its start a host writes to its disk for 0.25 s, and once its cell runs it receives from the other hosts for 0.3 s.
Its wormhole admits transfers by 80% of the lowest of those rates and `link_mbit_s`; `status --json` shows that as
`transfer_bytes_per_s`. Faster traffic later raises a rate. After one of its rebuilds has been overdue, the host measures again, at most
every 10 minutes, and a rate falls to the best of the last 3 measurements and the traffic since. For a disk whose burst rate exceeds
its sustained rate, set `link_mbit_s` to the sustained one, so that no rebuild has to be late first.

`format` refuses a disk that cannot store a full shard within the rebuild deadline. A running host prints a warning
for each check of [`plan`](../docs/reference/cli.md#plan) that its rates fail, and then measures again every 10 minutes. The alarm
`transfer_too_slow` means that a shard's real state is too large for them.
