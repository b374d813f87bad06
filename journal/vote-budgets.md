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

## Rules in detail

Each incarnation gets one connection on a Unix socket. The wormhole first sends it a new Ed25519 key pair, and keeps only
the public key. The socket identifies it, so no call names its sender. Calls are frames of 64 bytes. A closed socket ends the incarnation. So does a malformed frame, which also
makes the slot a [suspect](../docs/concepts/recovery.md#the-schedule).

| call | effect | limit |
| --- | --- | --- |
| `Hello(key, settings)` | a view names it as a joiner, and carries its opaque settings | once; any key but the one that it was given is malformed |
| `Vote(view, checkpoint, digest)` | 4 equal votes of members commit a batch | the newest 1,024 open ones; 12,000/s, of which 1,500/s may fail to commit |
| `CheckpointVote(index, root)` | 4 equal votes commit a checkpoint | the newest 4 |
| `FlushRequest(writeNumber)` | holds later votes until a [shared flush](shared-flush.md) has finished | 1,024 held votes; one flush at a time for the host |
| `Synced(index)` | swaps a successor in, or admits a joiner | an index that it was sent |
| `Accusation(slot, incarnation, reason)` | 4 within 10 s make a suspect | one per slot |
| `CertificateRequest(nonceRoot)` | a signed view, after a quorum round | 10/s |
| `FailureReport(diverged, location)` | raises `REPLICA_DIVERGED` or `APPLICATION_FAILED` on this host, for 5 minutes | only the last is kept |
| `Heartbeat(blocked, stateBytes)` | sets the replica's [progress](../docs/reference/cli.md#status), and the size for [admission](measured-admission.md#admission) | 2 changes a second reach the log |
| `FirstPlacement(version, digest)` | 4 equal votes decide a new cell's [first placement](bugs/stale-placement-founds-other-groups.md) | the newest one |
| `MissingData(index)` | lets an operator [truncate the log](log-truncation.md#rules-in-detail) | an index that it was sent; 2 changes a second reach the log |
| `AppliedReport`, `CounterReport` | shown in the status, as untrusted | 32 counters |

| notice | content |
| --- | --- |
| `Welcome` | the view that names the joiner, the last checkpoint before it, and the application version at that checkpoint |
| `LogEntry` | every later entry, in order: batch, view, checkpoint or [activation](../docs/tasks/rollouts.md#activation) |
| `Certificate`, `Flushed` | the answer to a request |

The host repeats a vote until it commits, or until a view or a committed checkpoint voids it: after 37 ms,
75 ms, 0.6 s and then every 4.8 s, and at most 50 times a second for one voter.
The frames that carry votes are numbered too. The coordinator asks at once for any of the last 256 that it has missed,
so a short outage of a link delays votes only until it ends.
A digest commits at most once between two voids. A vote over budget
waits. The rate is lower where all of a host's voters together would exceed the
votes' share of the [control channel](../docs/concepts/wormhole.md#the-control-channel): by default, above 29 shards.

Checkpoint votes and accusations travel as one report, at most 20 times a second. Above
15,000 calls a second the socket is not read, which slows that replica alone. A busy wormhole reads its replicas' sockets
once a millisecond.

A shard's entries are retained back to the older of its last two checkpoints. A replica that falls
behind them is restarted. At 98,304 entries past the last checkpoint, which is 6 checkpoint intervals, the shard's batches are held
back until it commits another. Views and checkpoints still commit, but every 128 further entries double
the time between two starts of a slot, from 2 s, so a crash loop cannot fill the memory. While the disk is full, such a shard's
replica is not started at all. A restarted
wormhole starts its replicas at once.
