# Vote budgets for shards

## Problem

A voter had 256 open votes and 4,000 a second. The busiest shard of `cell.toml` needs about 4,000 a second in a burst, and 480 open
ones during a failover. A higher rate also gives a hostile voter more of the control channel, and the test of a flood already missed its limit.

## Options

| option | outcome |
| --- | --- |
| a budget for each group of the shard | on paper: the wormhole would have to know the placement, and an idle shard's attackers would get all of it |
| a vote holds a token until it commits | built: at twice the total budget only 7,338 of 12,000 votes a second committed, because votes were displaced in flight and their tokens lost |
| every commit of the shard returns a token | chosen: a voter gets its shard's commit rate and 1,500 votes a second more |

With 2,000 a second, a flood of 10 times the calls cost 1.28 times the bytes, against the test's limit of 1.25. With 1,500 both floods exceed the budget.
The price is that a correct replica must itself stay below that rate of votes that never commit.

## The cost of a vote

One run with 5 shards at 4,000 messages/s, on a shared machine: a follower used 0.26 cores and the coordinator 0.43, about 40% of it in the kernel.

| part of the Java samples | coordinator, of 813 | follower, of 406 |
| --- | --- | --- |
| the tally, with a set of digests for each voter | 18% | |
| the frames' HMAC | 13% | 14% |
| applying commands and sending entries to replicas | 9% | 21% |
| signing certificates | 6% | 14% |

We expected the votes to dominate. Most of the time goes to frames, syncs and wake-ups, whose number does not grow with the votes. The tally now has one map
from a digest to its voters, which takes about 20 hash operations for a batch where it took about 50. We did not measure that change by itself.

The default segment grew with the number of groups, so 5 shards would have written the same snapshot 3.6 times as often. It is now 2 MiB for each of the first 5 shards.
