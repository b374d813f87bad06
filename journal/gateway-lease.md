# One lease elects the active gateway and bounds the staleness of its points

## Problem

Two gateways with one bundle both claimed each command. The loser took the winner's claim for an
interrupted attempt and reported `unknown` first: 8 of 8 executed commands, with an outstation that
confirms after 100 ms. With the second gateway cut off from the outstation, 3 of 8 were executed.
Separately, a killed gateway's points kept their good quality for ever. In both cases the group did
not know which gateway, if any, was connected.

## Options

They were compared by their failure cases. Only the last was built.

| option | fails when |
| --- | --- |
| the claim names its gateway, with no lease | both publish every alarm; nobody learns that the claimant died |
| the newest process always takes over | a standby in a crash loop interrupts the working gateway |
| a standby with an open, stopped IEC 104 connection | the outstation accepts only one connection |
| a short lease: renewal every second | 4,000 idle gateways add 4,000 messages a second, 16% of the load |
| a long lease alone | a restart waits 20 s, and commands, which live 10 s, expire meanwhile |
| a lease of 20 s that a probe cuts to 3 s | an idle substation's takeover still takes up to 20 s |

A probe reaches the holder through the outbox, which it follows anyway. A gateway probes when it
starts and when a command has no result after 0.5 s. Each point update renews the lease, so only an
idle gateway sends renewals, one every 10 s. Updates and claims carry the lease's identifier, so a
wrong suspicion costs a takeover and never a wrong answer.

A lease belongs to one connection and is taken between the TCP handshake and STARTDT. Earlier, a
gateway that is cut off would hold it for t0. Later, the loser's STARTDT could stop the winner's data
transfer. A point's row stores the identifier, and a read compares it with the lease. That needs no
timer, marks any number of points at once, and leaves points from `publish` alone.

## Measured

One run each, on a `gridcast dev` cell with a scripted outstation, on a busy machine.

| case | before | after |
| --- | --- | --- |
| two gateways, 8 commands | 8 executed, 8 `unknown` | 8 executed, 8 `succeeded` |
| the second is cut off | 3 executed, 1 `succeeded` | 8 executed, 8 `succeeded` |
| takeover after SIGTERM | | 0.1 s |
| takeover after SIGKILL, with a command waiting | | 3.5 s |
| takeover after SIGKILL, idle | | 16 s |
| restart after SIGKILL, to the interrogation | 1.7 s | 4.8 s |

The last row is the cost: the probe's timeout.

## Rejections that are results

The group stream has each update that was not rejected, without its reply. A second result therefore
looked like the first. The application now rejects it, and a claim that is not granted, and
`GridClient` turns the rejection back into the same receipt. Adding replies to the stream would have
cost every message some bytes.
