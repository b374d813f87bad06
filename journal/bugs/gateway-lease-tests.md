# The tests of the gateways' lease passed without its exclusion

**Found by.** An independent audit (by a model), through mutations.

**How it showed.** With `checkNoOtherHolder` emptied, `gatewayThatIsCutOffLeavesCommandsToOther` passed, and
`standbyLeavesCommandsToActiveGateway` failed only by chance.

**Cause.** A standby reads the lease before it acquires it, so neither test made the group refuse anything.

**Fix.** Both now check that an acquisition is refused. A new test lets two gateways find the lease vacant.
Each of the three fails with the exclusion removed.

**Test.** `GatewayRedundancyTest.gatewayThatLosesRaceForLeaseStartsNoDataTransfer`;
`GatewayLeaseTest.refusesAcquisitionUntilLeaseExpires`.
