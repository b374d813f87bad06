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

## Rules in detail

### From a frame to the group

1. The gateway takes the substation's lease in the group, which numbers the new connection.
2. It appends each frame to that connection's log, and submits the log in order. The group applies each record once.
3. The [grid application](../docs/concepts/grid.md#points-and-alarms-from-a-gateway) derives the points and alarms.
4. Only then does the gateway acknowledge the frame. An outstation with an event buffer sends unacknowledged events again on its next connection.

When the connection ends, the consoles get [an alarm](../docs/concepts/grid.md#a-lost-outstation-or-gateway). The gateway writes the uncommitted records to its spool and
commits them. It reconnects after 0.25 s, doubling to 8 s.

Each second, the gateway sends a test frame. If the outstation confirms it while it is free to send, it has nothing queued, and the gateway
commits a **heartbeat**. A connection is **settled** once a replay is no longer expected. That takes 5 heartbeats if the previous connection had
settled and the outstation saw it close. Otherwise, as after a kill, it takes 40, since the outstation may replay only when the old connection times out.

The gateway interrogates at the first heartbeat, or after 10 s without one, and again when the connection settles.

### Quality

A link is saturated while `w` frames keep waiting for their commit, or two thirds of the outstation's `k` if that is less. There is then no heartbeat, so all points are
`not_topical`, while values and alarms still flow. A long interrogation has the same effect. The log says so after 30 s. The gateway learns `k` from
the frames that arrive unacknowledged, and may withhold acknowledgements for 0.5 s to do so.
Steady traffic can reach that limit well below the link's capacity. Set `w` to at least twice the frames that arrive during one commit, and the outstation's `k` to 1.5 times `w`:
40 frames a second and a commit in 0.3 s work with `k` = 48 and `--w 32`, but not with the defaults.

### Which confirmation counts

A confirmation ends a command if it mirrors the command's type, addresses, value and qualifier, and its frame acknowledges the command's frame.
Others, and those with an earlier command's time tag, are logged and ignored. It could still be the copy of an earlier one, so it gives a definite result
only in these cases:

| your outstation | options | a confirmation counts if |
| --- | --- | --- |
| mirrors the time tag of a command | `--time-tagged-commands` | it has the command's tag |
| confirms each command at most once, and only on the command's connection | `--confirmations single` | no equal command on this connection is still unanswered |
| is any other, or you do not know | `--confirmations may-repeat` | never. Use `--feedback` for definite results |

A select whose positive confirmation does not count is `unknown`, but keeps its selection, and its `operate` is sent.

Feedback needs a heartbeat after the write. Its point is a single or double point, or for a set point a measurement that equals the value sent.

If a command is still unanswered after its timeout, the gateway reconnects at a heartbeat with no command or selection pending. Equal commands then
have definite results again.

### Late commands

If the outstation has not received a command by its expiry, or while the lease is certain, the gateway resets the connection, so that TCP does not
retransmit it. If the writing thread stalls, a timer shuts the socket down at that time.

Only the outstation can refuse a frame that is late all the same. Set `--time-tag-window` to the greatest age that it accepts. A command's tag is the gateway's time,
or the expiry less that window if that is earlier, so the outstation refuses it from the expiry on. The tag is then lowered by up to 255 ms, which makes it unique.
Too large a value makes the outstation refuse timely commands. Keep the clocks of the cell, the gateway and the outstation synchronized.

### Slow links

The gateway keeps about one second of records in flight. The others wait in order, without
expiring, and the outstation's window holds back the rest. Claims, results and lease renewals overtake them.
The outstation's `k` frames must commit within its `t1`. The gateway reads at most 256 uncommitted frames.

| an interrogation of 6,000 | on loopback | at 64 kbit/s and a round trip of 50 ms |
| --- | --- | --- |
| floats | 0.6 to 1.1 s | 9.6 to 10.5 s |
| single points, all at alarm addresses | 0.5 to 0.7 s | 3.6 to 3.8 s |

These are the times from STARTDT until a console reads the last point as good, in three runs. They used a `gridcast dev` cell on a busy, shared
machine with 32 cores, a scripted outstation with `k` = 12, and a rate-limiting TCP proxy. Over that proxy an idle gateway takes about 7 kbit/s, both directions
together and without TCP headers, and the link is saturated at 40 frames a second, but not at 30.

### What the gateway assumes of an outstation

Labels and quality rest on three behaviours. If one fails, no frame is lost, but an old value can read as good, and a repeated alarm can lack its label.
The gateway logs `the outstation probably violates an assumption` where it can see that.

| the outstation | a violation shows as |
| --- | --- |
| sends its queued frames whenever its window is open | a report whose time tag precedes a heartbeat by over 2 s |
| finishes its replay before the connection settles | a later report with a tag from before the connection, or before the point's last report |
| never sends an old interrogated value after a newer report | an interrogated status that contradicts a report, with no report after it. The gateway interrogates again |

The first two need time tags to be seen, and a clock that is set back looks the same. The gateway also logs a second confirmation under `--confirmations single`.
No other controlling station may share the gateway's redundancy group in the outstation, since its STARTDT stops the gateway's data.
So can a replaced gateway's STARTDT that the network has held up, while test frames are still confirmed. On a connection that needs 40 heartbeats to settle, a
heartbeat therefore keeps points good only once a data frame has followed it. Until settling, a quiet outstation gets a test command (type 107) each second,
and may confirm or refuse it. If it ignores the command, its points are `not_topical` while it is quiet in that time. If it closes the connection instead, the next one sends none.
If no frame follows the settling interrogation for 15 heartbeats, the gateway reconnects.
