# The agreed time

## Problem

The agreed time was the coordinator's wall clock, held at its maximum. With all clocks stepped back an
hour it stood still for an hour: a command with a 5 s expiry was granted 20 s later, no rebuild came
due, and no alarm fired, since the clocks agreed with each other. Every duration at a client, replica
or wormhole used `System.nanoTime`, which is `CLOCK_MONOTONIC` and stops during a suspend.

## Options

| option | result |
| --- | --- |
| Two agreed times, one for display and one for durations | Not built. Applications already compute `timestampMicros() + lifetime`, so the released API would stay wrong. |
| Follow forward steps, ignore backward ones | Not built. A wrong forward step expires everything, makes every slot due, and can never be undone. |
| One time on the boot clock, slewed toward the median wall clock | Chosen. Its cost: after a real correction of the wall clocks, timestamps are off until the slew (500 ppm) or a cold start catches up. |

Java 17 cannot read `CLOCK_BOOTTIME`. `/proc/uptime` is that clock at 10 ms, but takes three system calls. A
suspend always makes the wall clock jump against the monotonic one, so `BootClock` compares those two, both
vDSO reads, and opens the file only after a jump.

Hosts take the latest reading that they hear, not the median. A queued probe or a frozen machine can only
lag, and at a cold start one survivor must outweigh six rebooted hosts. This made two rules needless: a
skewed host no longer steps down, nor waits before it campaigns.

## Outages

The offset is saved with the kernel's boot id, so a restart of the processes loses no time and expires
nothing. After a reboot of all hosts the only evidence is the wall clock, which may have been stepped
back by about the length of the outage, so an epoch expires everything. Jumping ahead by the longest
lifetime was rejected: an application's lifetimes have no bound, and timestamps would be wrong after every
power failure.

## What failed

- An epoch that only the cold start's record named is lost if that record does not commit, while the
  clock that it set lives on in the probes. The epoch is now part of the clock, and every term repeats it.
- Followers first learnt the clock from the regular probe, up to 500 ms after a cold start, and could
  not campaign until then. Five failover tests caught that. A new coordinator now probes at once.
- A probe that was delayed across a power failure gave the rebooted hosts the old epoch and a stale time. One
  simulator seed in about 2,000 found it. Only a probe addressed to the receiver's boot now counts.
- A host that resumed from a pause and then led a cold start took the median wall clock from the probes in its socket
  buffer, and began the epoch seconds in the past: 3 seeds in 28,000. It now discards those probes.
  Its first test passed without the fix, and the next one showed that a poll before the first probe hid the pause.
- Open: seed 8721 at `8e58f0d` reports an epoch that leads by 96 s, while the entry's timestamp is right within 2 ms. The checker
  probably reads a host with a skewed wall clock that has not learnt the agreed time yet.
- Discarding them at every host also dropped probes after each suspension, and `heapAndDiskStopGrowingUnderSteadyLoad` then
  exceeded its disk limit by 1%. Only a host that does not know the time discards them now. That test samples a retention
  of two or three rounds against a limit of 3/2, so it probably has no margin.

## An epoch without a cold start

Seed 8621 cut off the coordinator 1.5 s after a cold start and a suspend. Its successor had not yet learned the time, and
began another epoch while the replicas ran. They learn an epoch from a view, and none followed, so they would have applied the old
epoch's requests and expired the new one's. Such an epoch now commits a view in each group. Forbidding that host to campaign was
rejected: with 4 voters there is no cold start either, and the cell would wait for the one host that knew the time.

## Rules in detail

The order never depends on a clock. Expiry and the rebuild schedule follow the agreed time, which never
decreases and which no step of a wall clock moves. Each host derives it from a clock that also runs
during a suspend, and takes the latest reading that it hears from the others. It approaches the median
wall clock at 0.5 ms a second. A host whose wall clock is over 500 ms from it raises `CLOCK_SKEW`.

The agreed time runs on through a restart of the whole cell, if one machine has not rebooted. If all
have, nobody knows how long the outage was, and the cell begins an **epoch** at the median wall clock.
Every request, event and lease that was given an expiry before then has expired. A cold start also begins an epoch if the agreed
time is behind the wall clocks. The latest epoch wins, but none that a replaced coordinator began and never committed.
A machine that missed an epoch counts as rebooted: a new coordinator keeps a clock only if its epoch is the log's latest, or later than every record.
It then takes no reading of another epoch during its term.

A loss of data begins an epoch too, since a command may have survived its claim: a forced start, a truncation (for that shard alone), and a restore
or rollback of the hosts. Each host keeps the timestamp of the newest record that it has synced in `/dev/shm/gridcast-sync-*`, and a cold start from a log that ends
before any of those begins an epoch. So does one after 4 or more hosts have rebooted or are absent, since they alone may have synced a record. A host counts as rebooted if it starts without that file, or if the ctime of its `clock-v1` differs from the mtime, as after
`cp -a`, `tar`, `chmod` or `chown`. A restart reuses the file. Those of a discarded cell, such as one of `dev`, stay until the reboot.

The evidence is in memory. A rollback therefore goes unnoticed if it also restores the machines' memory.

The slots' ages leave out an outage that ends in a cold start, so their rebuilds stay spread. Without an epoch, the
first `rebuild_interval_ms` / shards of it do count, since an idle cell appends no record for that long. A replica that ran through
the outage ages by all of it.

A hypervisor that freezes a machine may hide the pause from its kernel. One such host catches up from
the others, and a [client](../docs/reference/client.md#sending) from the cell's timestamps. If all hosts are frozen together, the pause looks like a
clock step, and does not count toward an expiry.
