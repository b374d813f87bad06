# The gateway as an ordered, durable pipe

**Problem.** About 20 open bugs lost or invented alarms, left stale values good, or gave a command a wrong result. Five came from the previous round of fixes.
The gateway guessed from timing which frames were copies, and IEC 104 often cannot tell.

**Decision.** The gateway commits every frame, and [the application derives](gateway-derivation.md) points and alarms. Doubt changes a label, a quality or a result.
This replaces [the replay filter](gateway-alarm-replay.md). A model of the rules passed 6,000 seeds before any Java was written. It rejected:

- N(R), or "the first command on this connection", as proof that a confirmation is genuine. Both gave a false `succeeded`.
- Rotating the originator address, which may select the control authority.
- Acknowledging from the spool, which strands alarms on a dead machine.

## Choices in the implementation

| question | choice | why, and what lost |
| --- | --- | --- |
| Threads | One polls all ports | With four, a blocked command thread left another to renew the lease. Now whatever blocks also ends the lease |
| When is a close clean? | The outstation answers our FIN, or closes itself | A confirmed test frame before our reset does not prove that the reset arrived. STOPDT is confirmed only after all acknowledgements, which an outage prevents |
| Size of the spool | No connection while a log is uncommitted | That bounds it to one log of 256 frames for each gateway, and keeps alarms in order. An acquisition needs the group anyway |
| A full disk | Space is allocated before connecting | A check at the write is too late: the frames are already received. A copy-on-write file system can still refuse, and the log then stays in memory |
| Two gateways, one directory | No lock | Logs are immutable and the group skips repeats. A locked slot for each process would strand a log when only one of them returns |
| Sent commands | 16,384 buckets of 4 entries, overwritten in place | An append-only file needs free space and compaction. Pruning by expiry fails, since a rollback sets the agreed time back |
| Unique time tags | The tag is lowered until it equals the command's number modulo 256 ms | `min(now, expiry - window)` alone is equal for two commands of one log entry, also at two gateways |
| A confirmation with an earlier command's tag | Ignored | The model ends the command as `unknown`, but this one is provably not its answer |

## What the model had hidden

- **It knew the outstation's `k`.** With `k=4` and the default `w=8`, the window never looked full, and a review (by a model) read an old breaker position as good for 15 s.
  Only the most unacknowledged frames seen on a connection now count as its `k`. That alone would take regular bursts of one size for a full window for ever, so
  an overdue heartbeat withholds acknowledgements for 0.5 s to see whether more arrive. `WindowScenarioTest` and `SeededWindowTest` cover both.
- **Its acquisition was atomic.** In 1 of 12,000 seeds of the real core, a gateway was paused between its acquisition and STARTDT. That frame stopped the successor's data
  transfer, whose test frames were still confirmed. STARTDT is now fenced like a command. A frame that the network holds can still do it. Resetting after every unanswered
  interrogation would never keep a connection to an outstation that ignores them, so only the successor of an unclean connection does that.
- **It had no terminations.** The first version reconnected at the next heartbeat while an awaited termination was outstanding, which is while the breaker moves.
  It also took a termination with another tag as success.

## An interrogation of 6,000 points

Seconds from STARTDT until the last point reads good. The two versions ran alternately, three times each, on a shared machine with a load of 27 to 69 on 32 cores.

| link and type | 0.3.0 | the pipe |
| --- | --- | --- |
| loopback, floats (twice a run) | 1.22, 1.25; 1.15, 1.16; 1.14, 1.27 | 1.11, 1.05; 0.91, 0.83; 0.80, 0.59 |
| loopback, single points at alarm addresses (twice a run) | 1.75, 1.73; 1.58, 2.06; 1.49, 1.21 | 0.68, 0.60; 0.56, 0.56; 0.52, 0.57 |
| 64 kbit/s and 50 ms, floats | 32.4, 31.7, 33.4 | 9.6, 10.5, 10.0 |
| 64 kbit/s and 50 ms, single points at alarm addresses | 38.0, 38.1, 37.1 | 3.8, 3.6, 3.6 |

A float takes 9 bytes, so 64 kbit/s allows no less than 6.8 s.

## Appends in flight

Reads with good quality, of 20, under steady frames of one value. One run each, on a machine with a load of 33 to 47 on 32 cores.

| limit | 64 kbit/s: 20, 30, 40 frames/s | loopback: 100, 200, 400 frames/s | 6,000 floats at 64 kbit/s |
| --- | --- | --- | --- |
| 4 | 20, 0, 0 | 20, 20, 20 | 9.7 s |
| 2 | 20, 20, 0 | 20, 17, 0 | 10.4 s |
| 1 | 20, 17, 0 | 20, 20, 18 | 10.6 s |
| 0.3.0 | 20, 20, 20 | 20, 20, 20 | 35.4 s |

The guess that a deeper pipeline lowers the latency was wrong on the slow link, where each message's fixed cost fills it. The limit is 2. The loopback column is not monotonic,
which points to the machine's load. 0.3.0 kept points good at any rate, also when a trip waited in the queue.

A review looked for a heartbeat rule that passes 40 frames a second with `k=12`, and found none. The outstation is known to have been free to send for 0.2 s only if it has sent
fewer than `k` frames beyond the acknowledgement of 0.2 s ago. That bounds the rate by `k / (0.2 s + the commit's latency)`, which is 40 a second at 0.1 s. Acknowledging before the commit
would lose alarms. A larger window works (`WindowScenarioTest`), and the manual says how to size it.
