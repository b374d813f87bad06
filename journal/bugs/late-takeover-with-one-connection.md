# With an outstation that accepts one connection, a takeover is late

**Status.** The standby connects within about 10 s of the outage. It is open that a waiting command does not shorten that to 4 s.

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** The active gateway lost the cell. The standby connected 20 s after a command, which expired.

**Cause.** The old gateway kept its connection until a renewal had timed out, after up to 18 s, and the standby's delay doubled to 8 s.

**Fix.** Renewals every 2 s end the connection within 10 s. For 20 s after a takeover, the standby's delay is at most 0.5 s.
The same case then took 10.1 s from the outage, and the command succeeded.

**Tried and failed.** A gateway that had seen a standby closed an only connection after 3 s without an answer, and any connection when its client's
lease lapsed, after 5 to 10 s. The takeover took 3.8 s, but [short outages lost alarms](short-outage-drops-only-connection.md). Both were removed.

**Why the rest is open.** The active gateway sees the same silence whether only its own link is cut or the standby's too. In the first case it must close
after 3 s. In the second it must not, since an outstation without an event buffer loses the events between two connections.

**Test.** `TakeoverScenarioTest.standbyGetsOnlyConnectionWithin11Seconds`. Expected to fail: `standbyGetsOnlyConnectionAsSoonAsItHasLease`. Release 0.4.0 had replaced that by a test that required
a takeover of over 7 s. That limit now applies only where it is right, while neither gateway reaches the group.

**Outcome in 0.4.0.** Closed as impossible: a gateway cannot tell whether its standby is cut off too. The manual lists it with the limits of IEC 104. See [the gateway as a pipe](../gateway-pipe.md).
