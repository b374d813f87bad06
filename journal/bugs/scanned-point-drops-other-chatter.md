# One scanned point made the gateway drop the chatter of all points

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation, in 2 of 2 runs.

**How it showed.** Six points pulsed before and after a reconnection, with one time tag, and one was scanned in between. The other five raised 10 alarms for 20 changes.

**Cause.** A polled value is stored with source time 0. `ReplayFilter` took that for another time tag, and so for proof that acknowledged reports were being replayed.

**Fix.** Source time 0 proves nothing. A polled point's match shows a replay only [if one with a later time tag follows](takeover-repeats-tagged-pulses.md). The
case gives 20 alarms.

**Cost.** A replay whose first reports all have one time tag raises the pulses of unpolled points again, with `possible_repeat`.

**Still open.** The scanned point's own pulse is dropped, and so are those that follow with a later time tag, which needs two stopped clocks. Those frames equal a replayed
event queue's; see [chatter-taken-for-replay](chatter-taken-for-replay.md).

**Test.** `GatewayChatterTest.raisesPulseThatFollowsPulseOfScannedPointWithSameTimeTag`.
