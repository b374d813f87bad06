# Storms

## Problem

With every group of `cell.toml` at 10 times its rate for 10 s, 11% of a 70 s run was late, on 3 saturated generators.
`storm.toml` had 3% late on one busy machine. The target for both is none. **Both are still missed.**

All runs below had 7 hosts of 8 cores and 9 generators. To compare variants, a patched build switched them by the wall clock
between storms of 8 s in one run. A range is that of the 8 seconds of one storm. Late storms of a run tended to be slower, so only large
differences count.

## Every group at once

| variant | p99 ms | max ms |
| --- | --- | --- |
| before; the first storm of its run | 211 to 249 | 421 |
| coalesced requests go to all members (kept, and in all rows below) | 167 to 184 | 253 |
| the same in another run, as its storms 1, 2 and 8 | 195 to 433; 178 to 212; 238 to 329 | 603; 343; 606 |
| a client's interval of at most 30 ms | 285 to 543 | 865 |
| the same with direct votes only up to 400 requests/s | 529 to 619 | 1,050 |
| at most 50 ms | 194 to 373 | 507 |
| 30 ms, growing above a mean latency of 70 | 213 to 645 | 800 |
| 30 ms, growing above 40 (kept) | 169 to 235 | 378 |
| a group's clients send at the same instants, every 60 ms | 170 to 239 | 369 |
| every 80 ms | 171 to 226 | 329 |
| the same with rounds up to 10 ms apart, not 20 | 219 to 435 | 876 |
| rounds up to 30 ms apart | 190 to 226 | 378 |

Coalescing made requests of over 4 KiB, and those went to one primary, which is hostile for 2 clients in 7. They now go to all
members up to 16 KiB. In the simulator a silent primary cost such a request 28 ms, and it now takes under 10. The first two rows do not prove
a gain on machines: the third shows that a run's first storm is slower anyway.

We expected the client's interval of about 90 ms to be the cause. But the hosts are saturated, and each shorter limit raised the latency by more than it saved.
A host's replicas take 4.4 cores, its wormhole 0.5, and the virtual network about 1.4. What remains is the cost of a
round and of a request ([short-path.md](short-path.md)).

The limit does help when only 6 groups burst, as in `cell.toml`. Two bursts each, alternating:

| interval | p99 ms | max ms |
| --- | --- | --- |
| unlimited | 87 to 105 | 144, 149 |
| 30 ms, growing above 40 | 72 to 92 | 113, 132 |
| 30 ms, growing above 70 | 76 to 124 | 144, 149 |

The product also allows 130 ms minus twice the latency. With a flat 30 ms, commands lost their lead over updates in `BurstScenarioTest`.

A 70 s run with one storm and all kept changes had 62,891 late of 797,865, and 20 late commands. Ten groups had 56,015 of them: their messages took up to
600 ms from the warm-up on, apparently under the [overload schedule](overload.md) since the cold start. The other 50 groups had 6,876.

## Hostile clients

`storm.toml` ran with each node confined to 4 cores, and an interval of 30 ms that grew above 70. Only groups with hostile clients had late messages. Such a client
makes every member its primary, and each admits a whole burst before a commit shows the others' requests.
A primary now charges 4 times the price for the client's requests through other members.

| variant, one run each | late of 296,119 | of which after the attack's first 5 s | payload MB/s |
| --- | --- | --- | --- |
| before | 1,298 | some; max 403 ms | 131 |
| the higher price in the client's ordinary allowance | 500 | none; max 196 ms | 91 |

With that variant, members disagreed on the client's debt. Voters held a correct proposer's batch for 98 ms, and `AttackLatencyTest` failed.
So the surcharge has an allowance of its own. On simulated disks of 20 ms, a client's first second then has 19 of the largest requests, not 53.
This last form has not run `storm.toml`.

## Wrong guesses

- We blamed 65,000 fetches in 100 s on timeouts that ignore the spacing of rounds. Replacements, which fetch their backlog, made 68 to 88% of
  the fetches in four runs. The fetcher is unchanged.
- Neither the session's window nor the switch to proposals was measured by itself. A paced client has about one request in flight.
