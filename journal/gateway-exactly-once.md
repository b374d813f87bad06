# The gateway executes a command at most once, by a claim in the group

## Problem

The outbox delivers a command again until it is acknowledged. IEC 104 has no command identifier, so
an outstation cannot recognise a repeat, and a repeated execute can close a breaker that a
protection relay has just opened. Exactly-once execution is impossible here: after a disconnect
between the write and the confirmation, nobody knows whether the outstation acted. The most that can
be had is at most once, with an honest `unknown`. That needs a durable intent before the write.

## Options

These were compared by their failure cases. Only the last was built.

| intent | restart | disk lost or rolled back | second gateway | reports `unknown` |
| --- | --- | --- | --- | --- |
| synced local file | safe | **repeats** | **repeats** | yes |
| acknowledge the outbox first | safe | safe | **repeats**: both acknowledgements succeed | **no**: the command is gone |
| `CommandClaim` in replicated state | safe | safe | safe | yes |

The local file was the first plan. It makes a substation computer's flash card part of the safety
argument, and the obvious repair, a spare machine with the same bundle, is the case that it gets wrong.

The claim costs one more ordered round trip for each command, and a command cannot start while the
group is down. That is acceptable, since its result could not be reported either.

## Expiry without a trusted wall clock

The claim's receipt carries its agreed time T, which was assigned after the gateway read its
monotonic clock at t0. So `t0 + (expiry - T)` is never later than the real expiry. It is checked
directly before the socket write, and the link layer has no output queue that could hold a frame.

Two cases were missing from the first design:

- The kernel is a queue too. After a cable fault TCP retransmits for minutes, also after an orderly
  close. The socket therefore has `SO_LINGER` 0, and is reset if the frame is unacknowledged at expiry.
- An expired event cannot simply be answered `expired`: the previous process may have executed it
  and died. Expired events go through the claim as well, where `ALREADY_CLAIMED` takes precedence.

A confirmation only mirrors its command, so a late one could be taken for an equal later
command's. Commands go one at a time, and a confirmation timeout resets the connection.

## Telemetry

A queue between the outstation and the group would have to drop changes when full. Instead a frame is
acknowledged only once its points have committed, so the outstation's window is the backpressure and
its own event buffer covers an outage.

## Library

j60870 is under the GPL, which does not fit Apache-2.0, so it is only the outstation in the tests.
Apache PLC4X has an IEC 104 driver, which was not evaluated: the rules above need control of the
acknowledgements, of the moment of the write and of the socket's close. The protocol code in
`grid.iec104` depends on the JDK alone, so the replica image gains no library from it.

## Rules in detail

| what happened | result |
| --- | --- |
| a positive confirmation that counts | `succeeded`: the outstation accepted it |
| with `--feedback`: any positive confirmation of an execute, and then the point reads good in that position | `succeeded`: the equipment is in position, whatever moved it |
| a negative confirmation that counts, no gateway connected for 2 s, or a point or value that IEC 104 cannot represent | `failed` |
| a tag or a cancellation preceded the claim | `failed` |
| the spool has the command, but the group has lost its claim; also if it is tagged or cancelled | `unknown` |
| it expired before it was written | `expired` |
| a confirmation or termination that does not count | `unknown` |
| no confirmation, awaited termination or feedback in time, or a refusal while one is awaited | `unknown` |
| the connection ended after the write, or the gateway was killed after the claim | `unknown` |
