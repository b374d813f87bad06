# One refused alarm lost the next valid one

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** At the limit of 65,536 points, an alarm at a new address was refused. The group then
refused a pulse of an existing point as out of sequence.

**Cause.** The refused report had spent its number.

**Fix.** A report gets its number when it is submitted. After a refusal, its successors are numbered and sent
again.

**Cost.** A refused alarm costs a round trip, and restarts the window at 1.

**Tried and failed.** On paper: letting the group consume the number. The state quota is checked after the
application has returned, and discards the whole transaction.

**Test.** `GatewayRefusalTest.rejectedAlarmDoesNotLoseNextAlarms`.
