# The control channel, and the cost of a commit

## Transport

The channel must resume at once after a partition, and one slow peer must not block the loop.

| option | verdict |
| --- | --- |
| TCP | not built: its retransmission timer starts at 200 ms and doubles, so one lost segment misses the deadline, and a healed link stays silent for seconds |
| TLS or DTLS | not built: handshakes and much code in the trusted part, for frames that hold nothing secret |
| UDP with an HMAC | chosen: the log already repairs loss, and the code is one class |

Replay protection cannot use a stored counter, because a disk may be rolled back, nor a clock. A first
sketch retired a peer's old session when a new one appeared; one delayed datagram of a dead session
would then have retired the live one for good. A session is now accepted only with the receiver's
current challenge, which changes on every acceptance.

## Measurements

`CommitBenchmark DIRECTORY GROUPS RATE SECONDS [JVM options]`, in the wormhole's tests, runs 7 wormhole
processes on one machine with one thread in place of all replicas. Latency runs from the votes to the
fourth delivery; CPU is that of all 7. The machine is an 8-core VM with JDK 17. Equal runs differ by up
to 20% in CPU, so smaller gains below are not established. Each figure is one run.

### Who syncs a round

This rule was later replaced by paced rounds; see [cell-log-syncs.md](cell-log-syncs.md).

| load | followers that sync | p50 ms | p99 ms | CPU ms per commit | syncs per commit |
| --- | --- | --- | --- | --- | --- |
| 1 group, 83/s | all 6 | 1.8, 1.5, 1.3 | 2.9, 3.1, 2.2 | 5.2, 4.3, 3.7 | 6.8 |
| | 3, hedged after 2 ms | 1.9, 1.5, 1.6 | 4.0, 3.9, 3.9 | 5.2, 4.0, 4.1 | 4.1 |
| 30 groups, 2,500/s | all 6 | 2.0, 1.7 | 5.3, 4.7 | 1.11, 1.11 | 2.7, 3.0 |
| | 3, hedged after 2 ms | 1.6, 2.1 | 5.2, 6.3 | 0.89, 1.06 | 2.0, 1.5 |

The guess was that 3 would save most at the low rate. It saves nothing there and costs about 1 ms at
p99, since the round waits for the slowest of 3. Under load it saves about 40% of the syncs. So a round
goes to all 6 if the last began more than 2 ms ago, and otherwise to 3. With that rule, in later
runs that were not alternated with those above: p50 2.2 and 2.4 ms, p99 3.7 and 6.2 ms, and 5.9 and 6.2 ms of CPU at 83/s; p50 1.3 to 2.8 ms, p99
4.5 to 9.0 ms, and 0.90 to 1.00 ms of CPU at 2,500/s.

### Idle traffic

Heartbeats every 20 ms in place of 15, and probes every 500 ms in place of 250, cut frames per commit at
83/s from 29.2 (on another machine) to 26.7. Exact timer deadlines removed wakeups for votes that had already committed. These
three were not measured apart.

### Tried at 2,500/s and rejected

| change | p50 ms | CPU ms per commit | frames per commit |
| --- | --- | --- | --- |
| none | 1.6, 2.1 | 0.89, 1.06 | 10.3, 8.4 |
| a busy loop sleeps 300 µs between iterations | 2.7, 2.6 | 0.97, 0.94 | 6.5, 6.6 |
| the same, 600 µs | 4.2 | 0.83 | 4.6 |
| at least 1 ms between rounds | 2.0, 1.8 | 0.94, 0.83 | 8.8, 9.1 |
| C2, over the first 25 s | 1.2 (p99 8.9, worst 108) | 1.06 | 10.3 |

Halving the frames barely moved the CPU. The profile is flat: half is the kernel, a fifth of the whole
being task switches and wakeups, and the largest Java item is SHA-256 without intrinsics, at 7%.

**The target of 2 ms of CPU per message for a whole group is missed at 83/s**, where the wormholes alone
take 4 to 6 ms: each commit wakes 7 processes several times, with cold caches. At 2,500/s they take 0.9.

### Heap, at 2,500/s for 25 s

| options | pauses, summed over 7 hosts | full collections | worst commit, ms |
| --- | --- | --- | --- |
| `-Xms32m -Xmn8m` | 1.7 s, 1.2 s | 9, 7 | 57, 36 |
| `-Xms96m -Xmn8m`, pre-touched, tenuring threshold 1 | 0.8 s, 0.8 s | 0 | 24, 13 |
| `-Xms128m -Xmn32m`, likewise | 0.5 s, 0.4 s, but 8 ms at p90 | 0 | 15, 16 |

Without pre-touching, a 32 MiB young generation paused for up to 46 ms, probably on first-touch faults.

### Failover

From SIGKILL of the coordinator to the slowest commit that was waiting: 57 to 92 ms in all runs above, of
which 50 are the election timeout.

## Rules in detail

Frames are UDP datagrams that fit an MTU of 1500. Each carries an HMAC-SHA-256 tag under the cell's
key, and a session id and number. A receiver accepts a new session only in answer to its own random
challenge, so a replay fails even after either side restarts. Frames are not encrypted: they hold
digests and public keys. During a [rotation](../docs/tasks/provisioning.md#new-keys), a frame has a second tag under the previous key, and either suffices.

A host's byte budget has three shares that cannot borrow from each other: 50% for votes and batches,
25% for membership, checkpoints and certificates, and 25% for hosts that are catching up. Membership
commands also go first in a record. Heartbeats and acknowledgements are small and are outside the budget.

A host that has been silent for 1 s is sent at most 10 frames a second. Linux queues the datagrams for an address that it
cannot resolve, and those for 3 dead hosts would otherwise fill the socket's buffer.

At low rates a batch holds one message, so the channel carries one vote per member per message, and
one record. Its load never depends on the size of a message.
