# The manual's outstation refused the manual's HTTP command

Found by an independent tester (a model). Fixed.

**Symptom.** The request got 200, and its result was `failed`.

**Cause.** The default type is `single`, and the outstation's breakers take `double`.

**Fix.** The example has `command_type`.

**Test.** `ControlRoomIT.checkHttpExample` sends the page's request body to that outstation.
