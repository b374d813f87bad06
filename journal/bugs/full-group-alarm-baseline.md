# In a full group, a new alarm address had no stored value

**Found by.** An independent tester (a model), from reading. The test below reproduced it on the old code.

**How it showed.** The first interrogated value of an alarm address was not essential, so a full group refused
it. A change during a disconnection then had nothing to be compared with.

**Cause.** Only existing points and alarms were essential.

**Fix.** The gateway marks values at alarm addresses, and the group treats them as essential.

**Cost.** They use the substation's reserve, which the limit of 65,536 points bounds.

**Test.** `GatewayRefusalTest.fullGroupStoresNewAlarmAddressOnly`.
