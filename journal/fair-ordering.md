# Sharing one ordering stream between groups

**Problem.** A shard's groups share one tally at the wormhole, one pool of pending requests and one window of proposals. With first come,
first served, a storm in one group takes all three.

## The rules, and the options that lost on paper

| resource | chosen | not built |
| --- | --- | --- |
| open votes, pending bytes | A group may hold as much as is still free, as a port may in a switch's shared buffer. n busy groups get 1/(n+1) each. | Fixed shares give the busiest of 12 groups a twelfth, with the rest unused. |
| direct rate | A group is busy if the shard exceeds its rate and the group an equal share. The others then fit together. | Moving only the largest groups until the rest fit needs windows and a ranking, which flaps between equal groups. |
| proposals | They mix groups. One that a group's backpressure blocks is closed after the resend timeout. | A proposal for each group gives 12 busy groups a turn every 60 ms, or hostile proposers 12 times the rate. |

The direct rate was first 5,000 a second. `StormScenarioTest`'s 5,000 messages/s then no longer reached proposals. It is 4,000, above the
calculated 3,300 of the first shard of `cell.toml` in its burst.

The wormhole delays all votes of a member that casts too many which never commit. Clients can cause such votes, by giving one member another body than the
rest. At half of that budget, a client that caused one in the last second gets no direct vote. Excluding its whole group was rejected: after a
stall, correct clients cause such votes too.

## Two slow proposers

`AttackLatencyTest.keepsTheMedianWhenProposersRaiseTheirDelaySlowly` missed its limit of one hedge delay for some seeds, with medians of 5.2 to 6.0 ms.
The attackers hold the first two ranks, so the first correct member hedged after two delays. Their delay is a sawtooth below that, and the seed
chose the phase.

| turns, in hedge delays | result |
| --- | --- |
| 0, 1, 1, 4 | The median passes. With round trips of 20 ms, `WideAreaAttackTest` counts 20 hedges and fails. |
| 0, 1, 2, 4, less 3 ms from the third on (chosen) | Both pass. Distance and load still separate the second and third turns. |

## Commands in a burst on slow disks

`BurstScenarioTest` demands that the commands' median is below two thirds of the updates'. It failed after unrelated changes. Over 12 bursts the commands' median was
34 to 54 ms, where two syncs of 12 ms explain about 25. The simulator's batch log has segments of 8 KiB, so a replica creates and syncs a file every 16 requests. With
the real 4 MiB the medians were 23 to 29 ms, and the ratios 0.51 to 0.64.

So the test measured the simulator's segments. The ratio is now checked with real ones, together with a new limit of 35 ms, and the deadline with both sizes. That change
has had no independent review. Preparing segments in the background would remove those syncs from the product too, and was not built.

## Rules in detail

A busy group may use what the others leave, but never all of it.

| resource, at each member | the shard has | one group gets | beyond that |
| --- | --- | --- | --- |
| open direct votes | about 950 | as many as are still free, and twice that for commands | its requests are [proposed](direct-votes.md#proposals) |
| requests with direct votes | 8,000 a second | at least an equal share | its telemetry is proposed |
| pending requests | 16 MiB | as much as is still free | each of its clients is read only up to 16 KiB |
| room in a proposal | 256 requests and 512 KiB | an equal share, commands first, and then what remains | its requests wait for the next proposal |
| direct votes that never commit | 750 a second | | the requests of the clients that caused them are proposed |

The next limits hold while other clients send small requests. They keep several clients' bursts from adding up. Requests beyond them wait, and commands are exempt.

| scope | limit |
| --- | --- |
| reserved for each client | 1,000 operations or 256 KiB a second, with a burst of 0.4 s and one more request |
| shared by the clients beyond that, in turn | 32 times that rate, with a burst of 50 ms. It halves for each 100 ms in which rounds take over half of the thread's time, down to the reserved rate. |
| unanswered requests of all of a client's sessions | 4, or more up to 64 operations; beyond that one every 50 ms. One at a time while its last requests were [expensive](../docs/reference/limits.md#work). |

A proposal may mix groups. If one of them [gets no votes](lsm-store.md#compaction-records) for 50 ms plus 4 commit times, the members close the proposal, and
the other groups' requests go into the next.
