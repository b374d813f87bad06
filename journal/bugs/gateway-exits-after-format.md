# The gateway exited after a format if an acknowledgement was pending

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** The gateway lost the group while an acknowledgement was on its way, and the hosts were formatted. It exited
with 2 instead of reconnecting.

**Cause.** The acknowledgement was repeated in the new history, which refused it. That ended the gateway before its subscription
reported the change of history.

**Fix.** A refused acknowledgement is logged. A restart also forgets the events that were delivered in the old history.

**Test.** `GatewayCommandOrderTest.refusedAcknowledgementDoesNotEndGateway`.
