# What makes a client demote a proposer

**Problem.** A client sees the winning lane, the latency and each member's reply. A silent, censoring or
slightly slow proposer should cost it a request or two. A member that proposes out of turn must gain
nothing, and noise should not scatter the clients, since those with one proposer share batches.

The counts below are from `ProposerRankingTest`: scripted replicas in simulated time, a 2 ms commit, a
3 ms hedge delay, and 100 requests after the attack starts. They are not measurements of a cluster.

| option | result |
| --- | --- |
| demote all ranks before the winner whenever a request is late | A front-runner wins most requests, so the first latency spike makes it rank 0. Dropped on paper. |
| the same, only for ranks 1 and 2, and only if the latency is at least rank x hedge delay | Kept. Two censors cost 1 slow request. |
| judge by the lane alone | A proposer that waits 2.9 ms wins every time, so all 100 requests are slow. |
| add: demote after 2 slow requests | Two such proposers cost 4 slow requests. But a slow group rotates every client's order. |
| add: undo those demotions when 3 proposers in a row are slow | Kept. One of the 3 is correct, so the proposer is not the cause. |
| let demotions expire, to undo drift | The attacker gets the role back on a timer. Not built. |

The margin is the larger of half a hedge delay and a multiple of the mean deviation, so a loaded group
needs stronger evidence. A slow sample enters the estimate only after its streak ends: fed at once, one
sample widens the margin enough to hide the second. Requests that overlap in time count once.

The baseline comes only from requests that rank 0 carried. If it came from all, a censor that is there
from the start would define the normal latency. Such a client has no baseline, and uses a count instead:
3 different winning lanes include a correct one. That costs up to 5 slow requests.

**Bug found.** A streak of slow requests ended only when rank 0 won. Under a front-runner it never did,
so isolated spikes added up and demoted the correct proposer. The test passed anyway: it checked only
the final order, which the undo rule had restored. It now checks after every request, and any request
of normal latency ends a streak.

**Known gaps.** A proposer that has delayed only its proposals, by less than the hedge delay, since before
the client's first request is not detected. Nor is one that delays only a minority of requests. (A slow
rise was a gap too; see `attacks.md`.) Hedging caps what they gain. A member of rank 1 or 2 whose first out-of-turn proposal falls
in a latency spike is taken for a correct hedge. Replicas skip an unresponsive rank 0, so a correct
rank 1 can look like a front-runner and be demoted; that costs drift, but no slow request.

## A proposer that is slow from the start

Direct votes made the first gap above the usual case: a client's first requests in a lane come with a burst, so a slow
proposer defines their baseline. Over 4 sites, a trace of an alarm storm showed 56 to 104 ms in the slow lane,
39 to 56 ms in a correct one, and 35 to 46 ms for direct votes. On top of that the pacer held messages for up to 90 ms,
since it took all latency above the direct votes' minimum for queueing.

Two changes, each measured in the simulator: 14 clients, round trips of 10 to 20 ms, seed 1, and p50 / p99 / max of a burst in ms.

| variant | 630 messages/s | the same under `slow` and `censor` | 1,200/s under that attack |
| --- | --- | --- | --- |
| before | 70 / 110 / 124 | 117 / 221 / 247 | 109 / 205 / 227 |
| demote up to 2 proposers that are slower than direct votes | 70 / 110 / 124 | 88 / 166 / 191 | 93 / 168 / 194 |
| the pacer's slack grows with the hedge delay | 61 / 97 / 116 | 91 / 203 / 234 | 81 / 136 / 169 |
| both (kept) | 61 / 97 / 116 | 72 / 131 / 180 | 78 / 138 / 178 |

The limit of 2 demotions makes clients stop at the same slot when load is the cause. The rule is off below a hedge delay of 10 ms,
where ordinary queueing would trigger it; that was not measured. Neither change affects the default hedge delay.

**Real machines could not resolve this.** The pacer's change alone showed no gain there, even with twice the slack, and we
reverted it once. In three alternating pairs, the demotion alone gave 11, 1,665 and 668 late messages against 3,712, 2,319 and 46,
while the median before any attack moved between 33 and 71 ms. Three later runs with both changes had 178, 169 and 699.
