# A removed replica's false state size let 2 hostile members have the whole group killed

Found by an independent tester (a model), as a regression of [stored-replies-exceed-disk-limit](stored-replies-exceed-disk-limit.md). Fixed.

**Symptom.** One replica reported a state of 2^62 bytes, and its host stopped. When 2 members later reported the same, every host killed its replica for exceeding a
negative disk limit, also after a restart of the cell.

**Cause.** The size is the third largest of the slots' reports, and a report outlived its sender. Three times that size overflowed.

**Fix.** When a member ends, its slot takes the group's size, which the hostile members could not choose. The wormhole also caps a report at 1 TiB, 4 times the largest state file.

**Cost.** None.

**Tests.** `SuccessiveFaultsTest.falseSizeOfARemovedMemberDoesNotCount` and `sizeCannotOverflowTheLimitsThatDeriveFromIt`; both failed before.
