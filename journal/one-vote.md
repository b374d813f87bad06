# One kind of vote

## Problem

Ordering had two kinds of vote, about 52 rules and 86 constants in 2,238 lines, and the client had 500 more lines
that ranked proposers. A burst above 400 messages/s moved a group to the lanes, where hostile proposers delay it.
Two faults were known:

- One client that repeats a request of session 0 got a correct member excluded. The refusal was ordered anew each time,
  and the voters charged the repeats to the proposer. A scenario reproduced it after 22 simulated seconds.
- Hostile proposers that show large batches to 2 correct members halted the group. Our scenario did not reproduce this
  on the old code. On the new code it fails, at 2.4 s, if members do not charge the proposer at the commit.

## Decisions

All times are simulated.

| question | options and results | chosen |
| --- | --- | --- |
| a direct batch's bytes | a batch around the signed request needs a copy and a second hash; the request's body needs neither | the body. Roster updates need their signature, so they are proposed. |
| the proposer order | the client's ranking moved away from bad members, at the price of 5 classes; a fixed rotation gives 2 hostile members 2/7 of the clients, with a p99 of 6 to 8 ms without direct votes | rotation, since direct votes carry all but busy groups |
| early requests | proposing them again: the slowest message of a wide-area burst took 201 and 205 ms on 2 of 3 seeds; holding them: 127, 136 and 159 ms | holding, with the proposal as fallback |
| refusals | ordered, as before; or answered from the state, since both kinds are final | from the state |
| needless proposals | a budget of 20 a second, charged at the commit; or no vote before the proposer's turn, and none once obsolete (below) | the turn |

CPU of a correct host at 83 messages/s with 2 attackers, in ms a second over the attack's first 6 s. Without an attack it is 51.

| attack | budget of 20/s | turn | and the peer limits | batches for 494 messages |
| --- | --- | --- | --- | --- |
| `equivocate`, `lie` | 70 | 54 | 54 | 760, then 494 |
| `forge`, `garbage` | 77 | 58 | 58 | 664, then 494 |
| `flood`, `silent` | 162 | 131 | 88 | 752, then 494 |

The middle column includes closing a faulty peer's link and a flooder's twentyfold price. The last adds a frame's price of
40 µs instead of 10 (109), and fetch credit that halves each second (88). The simulator does not model the restriction of a
peer's handshakes.

## Wrong guesses

- We expected a retry to suffice for early requests. Votes are datagrams, and with wide-area jitter they overtake each other.
- The direct timeout followed a mean that fell quickly. The requests of one sync commit together, the youngest last, so it followed the
  minimum: 21 to 64 needless proposals in 1,000 messages on slow disks. It now falls 8 times more slowly, and there are none.
- Voters tolerated 600 ms of a proposer's debt. That only enlarged a hostile proposer's first burst.
- No scenario missed a proposer's check of its own allowance, so we deleted it. In `storm.toml`, groups with hostile clients then had
  messages that took seconds. A new scenario shows voters holding correct proposers' batches: 1,139 ms without the check, and 76 with it.
- Making a proposal wait for the client's own copy of an unknown request delayed correct hedges enough to provoke the next one.

## Rules removed one at a time

We patched out 38 rules, one at a time, and ran the scenarios. These were missed by none, and are deleted: direct votes
only in session order; spacing batches under load (463 batches instead of 490); a budget for resends; a byte limit on open proposals;
voting again for a resent proposal; the wait for a client's copy; the voters' tolerance;
restarting direct requests' timers at a void.

| without | result |
| --- | --- |
| a direct timeout that follows the commit time | 377 proposals for 1,000 messages on slow disks |
| a hedge delay that follows it | 124 hedges |
| subtracting the distance from that delay | a censored command takes 284 ms on a wide-area network |
| waiting for a peer's open proposal | 436 hedges for 400 messages there |
| restarting the turns when a void closes that proposal | 22 hedges there |
| direct votes for commands in a busy group | a median of 38 ms under censorship, instead of under 5 |
| a proposer's eightfold price for a client deep in debt | 236 ms in a tenfold storm |
| charging clients for requests that others admitted | 803 batches in a second, with a limit of 760 |

## Peak load

`peak.toml` for 15 s on a shared 32-core machine, one run each, so these do not compare well. `bbc4acf`, while the machine was
nearly idle: none late, 2,482 batches, 0.126 ms of CPU a message. This ordering, with 23 cores busy: all completed, 9% late, 10,561 batches,
0.152 ms. Seven proposers make four times as many batches as one did. On 8 cores, where replicas get only C1, that load collapsed.

`storm.toml`, shortened to 40 s, on that machine with 27 cores busy: 3.2% late, a p99 of 293 ms and no correct member excluded.
Without the proposer's check of its own allowance, 3.4% were late and the p99 was 1,383 ms.
