# With an outstation that accepts one connection, a takeover took 20 s

**Status.** Shortened to at most 10.5 s after the outage begins. It is open against the promised 4 s.

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** The active gateway lost the cell. The standby connected 20 s after a command, which
expired. Now it took 7 s, and the command succeeded.

**Cause.** The old gateway kept its connection until a renewal had timed out, and the standby's delay doubled
to 8 s.

**Fix.** A gateway that has seen a standby closes its connection when its client's lease lapses, 5 to 10 s
into an outage. For 20 s after a takeover, the delay is at most 0.5 s.

**Cost.** With a standby, an outage of the whole cell ends the connection sooner.

**Tried and failed.** On paper: a gateway that is cut off cannot see the probe, so 4 s need a round trip to
the group about every second. That is the short lease that [gateway-lease.md](gateway-lease.md) rejects, and
each delay of 3 s would reset the outstation's connection.

**Test.** `GatewayTakeoverTest.gatewayWithoutGroupLeavesOnlyConnectionToStandby`. Expected to fail:
`standbyGetsOnlyConnectionAsSoonAsItHasLease`.
