# `tag set 2001,2002` succeeded and protected neither breaker

Found by an independent tester (a model). Fixed.

**Cause.** The text is a valid name of a point, and a commanded point need not exist.

**Fix.** `tag set` and its HTTP request refuse numbers that commas, semicolons or spaces separate. Other names with a comma stay valid, since refusing them would leave such a point without protection.

**Test.** `ControlRoomIT.checkStoppedCommand`.
