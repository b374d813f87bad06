# The feeder example can open the upstream breaker at a takeover (open)

**Found by.** An independent tester (a model), on 7 hosts, who tried [the last fix](feeder-opens-upstream-breaker-after-restart.md). The script of this name is in `experiments/finds/clients`.

| case | state |
| --- | --- |
| The gateway is killed 1.8 s after the command, and the breaker opens 0.2 s later. At the timeout the old position is still topical, so the upstream breaker opens. | Open, as in 0.4.0. |
| The next gateway's interrogation gives the fault signal seconds before the position, and the timer fires between them. | Open, as in 0.4.0. The script now misses that interval. |
| The breaker has failed, and the gateway is killed beside a standby. The upstream breaker opened after 25 s, against 8.8 s in 0.4.0. | Fixed: 10.1 s in one run. The last fix had caused it. |

**Cause of the delay.** A waiting command makes a standby take over in 4 s, and the example no longer sent one.

**Fix.** At its first retry it repeats the breaker's command, unless the breaker is reported open.

**Cost.** An open breaker can get a second command to open.

**Not tried.** The open cases err on the safe side: the fault is cleared, and the busbar loses its supply. Validating the upstream command at its claim might end them.

**Test.** `loseGatewayAfterFault` in `FeederExtensionTest` requires the repeated command, and its three tests failed before. Only the script shows the first open case, and no test the second: the example builds without the module of `@ExpectedFailure`.
