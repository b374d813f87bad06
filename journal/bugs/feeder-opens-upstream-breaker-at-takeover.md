# The feeder example opened the upstream breaker at a takeover

**Found by.** An independent tester (a model), on 7 hosts, who tried [the last fix](feeder-opens-upstream-breaker-after-restart.md). The script of this name is in `reproductions/clients`.

| how it showed | now, on 7 hosts |
| --- | --- |
| The gateway was killed 1.8 s after the command, and the breaker opened 0.2 s later. The standby opened the upstream breaker, as in 0.4.0. | The claim is refused. |
| The next gateway's interrogation gave the fault signal seconds before the position, and the timer fired between them, as in 0.4.0. | It waits for the position. |
| The breaker had failed, and the gateway was killed beside a standby. The upstream breaker opened after 25 s, against 8.8 s in 0.4.0. | 10.1 s. A repeated command for the breaker starts the takeover. |
| A lead: the gateway was away for over 70 s, so the upstream command expired, and a failed breaker's fault was never cleared. | It opens within 5 s of the next gateway's position. |

**Cause.** The timer decided once, but its command runs up to 10 s later, or never. Each earlier fix had refined that one decision.

**Fix.** The decision is now an interlock, `hasBreakerFailed`, which `validateCommand` applies again at the claim. A gateway claims as soon as it is connected, which can be before it reports the position.
So a refusal is not final: the timer runs until the breaker is open, the upstream command has a final result or a tag stops it, or the feeder is reset.
A position that was topical at the fault and has the same version is awaited, since only the group can have added its flag.

**Rejected on paper.** The timer always sends, and only a report of the open breaker refuses the claim. That is shorter, but a claim that precedes the report is granted.
Repeating the command that needs no position has the same flaw after a long outage, so only a new report restarts its 60 s.

**Cost.** The example is about 60 lines longer, and each command for the upstream breaker is validated. An open breaker can get a second command to open. A refused claim delays a needed upstream command by up to 5 s, and shows as an error in `status`.

**By design.** Without a position the example still clears the fault, although the breaker may be open: at [the bound of 60 s](feeder-never-opens-upstream-breaker.md), if a gateway claims that command within its 10 s,
and at once if the position has been not topical since before the fault, and the fault signal is topical. An extension cannot tell these from a saturated link and a failed bay unit.

**Another lead.** The interlock needs the gateway's `--feedback`, which only a private method's comment said. The manual and the class's Javadoc now do.

**Test.** In `FeederExtensionTest`, these failed before: `upstreamCommandIsRefusedIfTheBreakerOpensBeforeItsClaim`, `upstreamCommandIsRepeatedIfItsClaimPrecedesTheNextGatewaysPosition`, `upstreamBreakerWaitsIfAnInterrogationGivesTheFaultSignalFirst`,
`upstreamBreakerOpensIfTheGatewayReturnsAfterTheLastRetry` and `upstreamBreakerOpensIfALateGatewayReportsAPositionThatStaysNotTopical`. The script has three more scenarios, and all seven pass.
