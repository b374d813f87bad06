# The IEC 104 server

**Problem.** An existing control centre had nothing to connect to. IEC 104 has no identity for a command, no answer for "unknown", and no way to say that a whole station is outdated.
The rejected options below were reasoned about, not built, unless they have a figure.

## A repeated frame

A master repeats an unacknowledged frame on its next connection, which may end at another server with another console.

| option | why not |
| --- | --- |
| Remember frames in the server | A restart forgets them, and the other server never had them. |
| `KeyedCommand`, with the frame as its key | Keys are per console. Without a time tag, the second `raise` ever would be a copy. |
| That key with a time bucket | A copy can fall into the next bucket. |
| Read the point's last command, and use its number as the key | One more round trip, and a refusal would stay with the key for good. |
| Chosen: `RelayedCommand`, and a row of fixed size for each point's last execute | |

With a time tag the row decides exactly. Without one, only causality tells a copy from a new command: the frame's N(R) shows whether the master had received the previous confirmation.
So a point takes one command at a time from a connection, until that acknowledgement. That also makes the last execute the only one that can be repeated.

The command carries the raw value, and the group scales it. The first design scaled it in the server, where a list that is one import behind would have sent the outstation another number.

## Unknown has no answer

A negative confirmation says "not carried out", and invites a repetition. A master's timeout says what is known.

**Wrong guess.** Refusing at once while the group is unreachable looked safe, since that frame goes nowhere. An independent tester (a model) repeated a frame during a pause of the cell, got that refusal,
and saw the first copy operate the breaker. Now only the group's own refusal is passed on for a direct operate, and not if it concerns a possible copy.
The tester also found a positive answer to an expired copy, and a selection that outlasted its refused operate.

The server's own refusals could still contradict a first copy: the address is no longer listed, or another connection has since selected the point.

| option | why not |
| --- | --- |
| No answer to any such execute | A mistyped address would cost a timeout, and a known result would be withheld. |
| Remember the removed addresses in the server | A restarted server has not seen them. |
| Submit the execute as usual | The group cannot keep one console's connections apart, and would carry it out. |
| Chosen: submit it with `isCopyCheck`, which issues nothing | It costs one commit, and an unreachable group leaves the execute unanswered. |

A format erases the row, and a new group has no `getRollbackMicros`. So a group without a list calls each direct operate a possible copy. After a `HistoryChange`, the server only checks a direct operate
that may precede it, and passes on no refusal. The new tests showed that such a copy had been executed again after an import.
An unknown common address has no group to ask, unless this server has served it. It is refused once all groups have been current, and have kept their lists, for the age that a copy can have.

What remains:

- A server that starts after a format and an import [executes the copy](bugs/format-forgets-last-execute.md).
- Without a time tag, a copy that follows a different execute of its point cannot be told from a new command.
- A server without `--enable-commands` refuses every execute, also the copy of one that another server has passed on.

## When values are current

`Reachable` and `SnapshotEnd` say that the stream continues, not that it has caught up. So the server reads the stream's end, and a group's points are good once it has reached that within 2 s.
An event older than 4 s, or a pause of the process, starts this again. A read each 2 s would also find a silent stall, but cost the fleet 150 commits a second for each server.

**Wrong guess.** After a format, `Reachable` can precede `HistoryChange`. The old stream had passed the new one's end, so `Iec104ServerIT` once saw the erased values as good for 0.5 s.
An end before the position at which its read began now counts as another history. [An equal end](bugs/format-noticed-late.md) does not.

An import moves a program's values between addresses without an update. The server first kept the old value there as good. A value now needs the name that the list gives its address.

## Queues

- Reading a point's state when the window opens needs no queue, but lets a value overtake older events. So changes are encoded once, at once, and shared by the masters.
- An interrogation is read in parts of 256 points, which join the same queue.
- Each common address has a queue of its own. They take turns, and a backlog fills its frames.
- An event buffer for an absent master was not built: two servers could not agree on what it has received. The background scan gives a master that switches over the present state.

## Coalescing

A busy group holds its stream for 100 to 150 ms. An option of the subscription would have cost a write for each measurement, and flushing at each alarm would miss a switch without a normal state.
So the application calls `markUrgent` for a reported state or event, and for a listed command's result. Those are paced like alarms: at once, or each 10 ms above 100 a second.

## Figures

`experiments/iec104-server/run` plays each substation's gateway, with 1,000 listed points and uneven Poisson traffic. One master has the default window of 12, on loopback.
What the server adds is the time from a change's arrival at a plain Java follower to its arrival at the master. That includes the two clients' differing waits for the members.
The cell, the load and the server have cores of their own. Each column is **one run** of 20 s, after 20 s of warm-up.

| | the fleet, without `markUrgent` | the fleet | a quarter |
| --- | --- | --- | --- |
| points; changes a second | 800,000; 25,298 | 800,000; 25,335 | 200,000; 6,091 |
| groups; shards; the server's cores | 300; 5; 4 | 300; 5; 4 | 12; 1; 2 |
| peak resident memory, MiB | 834 | 731 | 258 |
| the server's CPU, cores | 0.74 | 0.76 | 0.16 |
| added: p50, p90, p99, maximum in ms | 4.7, 32, 97, 375 | 1.7, 12, 41, 256 | 0.3, 1.6, 6.1, 101 |
| a switch, from its commit to the master: p50, p99 | 15, 157 | 2.4, 40 | 0.4, 4.5 |
| a measurement, the same | 11, 152 | 3.4, 109 | 19, 133 |
| an interrogation of all points, idle and under load, in s | 3.4, 6.1 | 2.8, 4.0 | 0.8, 0.2 |
| until `ready`, in s | 51 | 43 | 21 |
| points that were wrong or doubtful at the end | 4,000 | 0 | 0 |

**At the fleet's size the target of 10 ms holds for the median, and not for p90.** Those runs had 35 replicas on 24 of 32 virtual cores, at a load of 126 to 154, and the hypervisor withheld 4 to 5 cores on average.
How much of the tail is the server's is not known. The last column alone had an initial heap of 640 MiB: no full collection, and young ones of 2 to 8 ms in the measured time.

The first column's 4,000 are the size of 4 substations. Their changes also missed the follower, as late updates do, so those gateways had probably lost their leases. That run did not count wrong and doubtful apart.

**The start** waits for the snapshots and lists, and a client may use 20% of a shard's thread. In both runs of the fleet, the server reported groups as unreachable while it read them.
What a start costs the cell's other clients was not measured.

Jazzer ran the target `iec104-server` for 90 s, with 64,770 inputs and no finding.
