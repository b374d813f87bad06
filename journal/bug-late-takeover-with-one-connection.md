# With an outstation that accepts one connection, a takeover took 20 s

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** The active gateway lost the cell. The standby connected 20 s after a command, which expired.

**Cause.** The old gateway kept its connection until a renewal had timed out, and the standby's delay doubled to 8 s.

**Tried and failed.** Closing the connection when the client's lease lapses took up to 10.5 s.

**Fix.** A gateway that has seen a standby renews its lease every second. After 3 s without an answer, it tests whether the outstation answers on a
second connection, and closes its own if not. For 20 s after a takeover, the standby's delay is at most 0.5 s.

**Cost.** One message a second from an idle gateway with a standby. With a standby and one connection, any outage of 3 s ends the connection, and
an outstation without an event buffer loses the events until the next one. The test spares other outstations that.

**Test.** `GatewayTakeoverTest.standbyGetsOnlyConnectionWhileClientLeaseLasts` and `shortOutageKeepsConnectionOfOutstationThatAcceptsTwo`.
