# A sudden overload of all hosts caused elections

**Found by.** The developers (models), in the simulator and in `cell.toml`.

**How it showed.** When every CPU became 50 times slower, 18 of 32 start times had 1 to 3 elections in 10 s. Each stops the commits of the
whole cell. On real hosts the slowest messages waited for an election of two terms.

| cause | fix |
| --- | --- |
| The election timeout grew only with the pings, which leave every 200 ms, and only to 3 round trips. A host that is short of CPU pauses for longer. | The pre-vote's round trip and the lateness of the coordinator's timers count as measurements. What exceeds the usual round trip adds 10 times itself. |
| Two hosts won a pre-vote at once, and split the vote. | A host abandons its pre-vote when it supports an earlier host in the order of campaigns. |
| A host that had just voted supported a pre-vote for the next term. | It refuses until its vote has timed out. |
| A new coordinator put a waiting checkpoint before the waiting batches, which voided them. Between sites 1.5% of failovers took 150 to 180 ms. | A record holds its batches first. None of 2,000 takes 145 ms. |

**Tried and failed.** A timeout of 4 round trips; see [the handover](../coordinator-handover.md#elections-under-overload). The pre-vote's
measurement alone left 2 of 32 runs in which the coordinator stepped down. Tolerating only a third of the configured timeout was too little for
round trips of 20 ms between sites.

**Cost.** A coordinator that fails while round trips are unusually long is replaced after up to 600 ms, where it was 300. A tester (a model) saw 235 and 541 ms in 2 of 7
real failovers on a noisy machine, where the earlier code took 73 ms at most. The addition then decayed over 8 s; it now halves at each usual round trip, which
`failoverIsFastAgainSoonAfterASlowdown` checks, and was not measured again on real hosts. In the simulator,
with 50 to 90% of every CPU stolen, the failover's latency is unchanged.

**Tests.** `HostOutageScenarioTest.overloadOfAllHostsProvokesNoElection` runs 16 start times, of which 8 failed; 48 have no election now. It replaces the
test that allowed a few. `CellLogTest.electsWithinOneTermWhileFramesAreDelayed` had 11, 26 and 35 further terms in 100 elections, and allows 2:
a lost or overtaken request can still split a vote. `commitsWithin150MillisWhenCoordinatorsSiteIsCutOff` passed only with its own seed, and runs four.

**A further cause.** At `74d34401`, 4 of 96 start times had an election, one of them in the test. Each came 5 to 8 s into the overload. The coordinator reported a quorum delay of 80 to 350 ms, while its followers were idle.
So they measured short round trips, and halved their extended timeouts at each ping. They now keep an extension while their coordinator reports a delay of over half the timeout. That never begins an extension, so one slow host alone is replaced as soon as before.

**It is rarer, and not gone:** 2 of 192 start times still have an election, which was not traced. A change of timing can therefore fail the test.
