# With 3 changed addresses and 2 hosts down, a console could not reach an assigned substation

Found by an independent tester (a model). Fixed.

**Symptom.** A command went to the substation's default group, and `watch` followed that group in silence, although 5 hosts served.

**Cause.** Fetching the assignments needs 3 answers from the bundle's addresses, and only 2 of those worked.

**Fix.** Any signed answer now replaces the default as the guess, which [is checked](filter-follows-wrong-group.md): a group refuses another's substation, and a filter follows all groups.

**Rejected.** Dialing the addresses of an unconfirmed placement. These links are not authenticated, so one hostile replica with a replaced authority key could then supply all 3 answers,
also to an administrator's command.

**Cost.** With such a bundle, a command first waits 2 s for the third answer.

**Test.** `AssignedSubstationTest.twoReachableAddressesImproveTheGuess`, which failed before.
