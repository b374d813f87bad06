# A sudden overload of all hosts causes elections

**This bug is open.**

**Found by.** The developers (models), in the simulator and in `cell.toml`.

**How it shows.** When every CPU becomes 50 times slower, 10 of 16 start times have 1 to 4 elections in 10 s, 14 in all. Each stops the commits
of the whole cell. On real hosts the slowest messages waited for an election of two terms.

**Cause.** The election timeout grows with the measured round trips, and pings leave every 200 ms. Until a few have arrived, a slow
coordinator looks like a crashed one.

**Tried and failed.** A timeout of 4 round trips; see [the handover](coordinator-handover.md#elections-under-overload). Not tried: a host that
lengthens its timeout as soon as its own timers are late.

**Test.** `HostOutageScenarioTest.overloadOfAllHostsProvokesNoElection` ran one start time, and a certificate that grew by 16 bytes made it fail.
Any such change alters which start times fail, so it now requires all 16 to pass, and is expected to fail.
`overloadOfAllHostsProvokesFewElections` passes: it allows fewer than 48 elections in the 16 runs, and one handover in each. With a fixed timeout it has 274.
