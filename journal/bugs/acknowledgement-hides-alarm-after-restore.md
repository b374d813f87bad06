# After a restore, acknowledging an old occurrence hid a new alarm

Found by an independent tester (a model). Fixed.

**Symptom.** A display listed occurrence 2. After a restore a new alarm got that number, and the operator's acknowledgement removed it from every console's list.
`tag clear --tag N` could likewise clear another crew's tag, and `cancel N` stop another command.

**Cause.** A restore resets the counters. Only Java callers passed the time that tells two occurrences apart.

**Fix.** `StateReader.getRestoreMicros` gives the application the time of the group's last restore, which the group's origin already stored. `Numbering` adds its
whole seconds, in microseconds, to each new number. Command rows stay keyed by their count, so retention and the extension's view are unchanged, and no format changes.

**Rejected.** A required second argument breaks every program that follows the manual, and an optional one protects none of them. A base from the epoch needs no
new call, but would make the numbers jump after each power failure, when they should go on counting.

**Cost.** A restored group's numbers have 16 digits. An alarm, a tag and a command each read one more row. The grid application now needs a replica that has the new call.

**Not covered.** A forced start, a truncation and a rollback of the hosts' disks needed [the rejected option](numbers-repeat-after-truncation.md) after all, and [commands](truncation-reuses-command-numbers.md) still lack it.

**Tests.** `RestoredNumbersTest`, of which 6 cases failed before, and `AdoptionTest.givesTheApplicationTheTimeOfTheRestore`.
