# `alarm list` did not say that its bundle lacked groups

Found by an independent tester (a model). Fixed.

**Cause.** It read the bundle's groups, which lack those that were added later or never granted.

**Fix.** `alarm list`, `tag list` and `read --groups all` fetch the placements beside the lists, and name the missing groups on standard error. The exit code stays 0, since a console may be meant to
have only some groups.

**Cost.** 7 handshakes for each cell. A silent cell delays the exit by up to 2 s.

**Test.** `AssignedSubstationTest.listNamesAnAddedGroupThatTheBundleLacks`.
