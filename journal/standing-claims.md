# A standing claim grants a command in its own entry

**Problem.** A breaker command took three commits in series before its frame: a read of the time, the command and the claim. Between sites, the last two alone had a p50 of 136 ms and a p99 of 215 ms, against a deadline of 200.

| commits before the frame | before | after |
| --- | --- | --- |
| direct | 3 | 1 |
| validated by an extension | 5 | 2 |
| select-before-operate | 7 | 3 |

**The read** was needless: a ready client has a lower bound of the agreed time, with which it dates its requests. The command is bound to that bound's epoch and history.

**The claim.** The rules are in `StandingClaimRow` and `GrantTracker`.

1. A process starts a claim with a random id that it keeps only in memory. A gateway's holds while its lease was extended in the last 2 s. Another program's holds for 60 s, and while no gateway has the lease.
2. The group stores a console's command as claimed if that claim holds and the previous command has a result. Its event carries the id and the time.
3. The holder uses a grant once, and within 500 ms.
4. For a late grant, and before it closes, the holder forgets the id and commits an end with the time of its last used grant. Only that makes a command unclaimed again, and only in the grant's epoch.
5. A tag or cancellation reports a granted command as claimed, and stores a refusal that the end moves to the command.

| considered | why not |
| --- | --- |
| Claim on the replicas' hint, before the commit. | It changes no outcome, but keeps four hops to and from the client, where most of the tail is. |
| A timeout returns the grant. | The model executes a command twice. |
| A grant event before the command's. | It doubles the events, and needs room for both in the outbox. |
| An end names the last used command's number. | A replay can shift the numbers, but not the times. |
| A flag that lets a cancellation of a granted command succeed. | Programs take success as "stopped". The rejection keeps its effect instead. |
| Validate a granted command twice. | The second call would see the first one's state, plus the command itself. |
| Add the `claim` line to the stream at the result. | It would come too late to tell a follower anything. |

**Found while building it.** A holder that died left its command claimed and without a result once the event had expired, so every later tag named it. A successor's start now gives it the result `unknown`,
and a repeated start tells the holder of a grant that it has missed. Renewals are at random intervals, since 4,000 substations that start together would otherwise renew in one burst.

**Found on separate machines.** In an overloaded cell, 1 of 180,000 commands got `already_claimed` at its first claim, and was not carried out. A claim follows a late grant's end without waiting,
so it met the unreturned grant if that end was refused or expired. The client now repeats such a claim once the end has committed. `claimsAgainIfItsClaimHasFollowedARefusedEnd` failed before.
That run's history was not kept, so this cause is inferred: it is the only one that reading found.

**Found by an independent tester (a model),** each on a real cell:

| find | cause | fix |
| --- | --- | --- |
| With a stalled uplink, a gateway wrote a command that was sent 0.7 s after it had read the interlock, in 8 of 8 rounds. | An ordinary claim follows the gateway's uploads in one session, so its validation saw them. A grant does not. The model's interlock began in the group, and so had no upload. | A grant says whether an extension validated it. Its holder then returns it if one of its values was uncommitted at the grant's time. A busy outstation therefore gains little with an extension. |
| A killed program's claim took every command for 60 s, not one. | Its successor's result `unknown` allowed the next grant. | Without a lease, the next grant needs a success or a renewal. |
| After a rollback under slow clocks, a running program lost every command. | It kept its id and the time of its last used grant, so the new, earlier grants seemed used. | It ends the claim in place of a renewal if the epoch has changed since a use. |

Accepting values of up to 200 ms would have kept the first one's gain, but with a weaker interlock than a claim has. An end that forgets the last use after an epoch could return a used grant, since a client may learn of the epoch after the grant.

## Gain

One run each on a crowded machine: `grid-shard.toml` at 200 messages/s for 25 s, without its faults, avalanche and rebuilds. Its sites are 10 ms apart, and its clients 30 ms away.

| until the substation may act | p50 | p99 | p50 over that of all messages |
| --- | --- | --- | --- |
| with a claim, and already without the read | 110 ms | 141 ms | 2.03 |
| with a standing claim | 47 ms | 91 ms | 1.03 |

The second build also had a faster commit, which is why the last column counts. The times to [a real outstation's frame](avalanche-window.md#from-a-consoles-call-to-an-outstations-frame) came later.

## What gets worse

The [manual](../docs/concepts/grid.md#standing-claims) lists the cases. These figures are from the gateway's simulation.

| measure | each command is claimed | standing claim |
| --- | --- | --- |
| `unknown` and never written, in 500 seeds with about 4,200 faults and 32,000 commands | 23 | 93 |
| time after a kill in which a command is `unknown`, by the phase of the heartbeats | none | 1.0 to 1.6 s |

So about one fault in 60 costs a command, in that workload. The window cannot be much shorter, since a gateway extends its lease once a second.

## Checks

`model/standing_claim.pml` has crashes, duplicates and restores, and `standing_claim_timing.pml` clocks, leases, an interlock and a selection. The seeded gateway test uses standing claims, and also runs with tags and cancellations in both modes.
The recorded history check has one substation in each group with a standing claim, and the benchmark's substations all have one.

Seven scenarios inject a fault between a claim and its answer, or refuse the claim, and one sends a command at the instant of a kill. They run with `--claim-each-command`, and `StandingClaimScenarioTest` has their counterparts.
