# A short outage lost alarms, because the gateway left its connection to a standby

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** The uplink stalled for 4.5 s. The gateway closed the only connection of an outstation without an event buffer, and a pulse was lost.
The standby had been stopped, or shared the uplink. A busy link of 64 kbit/s could cause the same close (busy-link-drops-only-connection).

**Cause.** A fix of [late-takeover-with-one-connection](late-takeover-with-one-connection.md) assumed that a standby which had once probed could
take over.

**Fix.** That early close is removed, and so is the one at the lapse of the client's lease. A standby no longer changes when a connection ends.

**Cost.** With an outstation that accepts one connection, a takeover again waits 8 to 10 s for the old connection.

**Test.** `GatewayTakeoverTest.shortOutageKeepsConnection`.
