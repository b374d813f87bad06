# A substation filter followed the wrong group in silence

Found by an independent tester (a model). Fixed.

**Symptom.** `watch --substations 4000` started while its cell was down, and then followed the substation's default group for good. A filter that preceded `client add` did the same.

**Cause.** Without an answer, `SubstationGroups` guessed. A group refuses a message for another's substation, but never a filter.

**Fix.** `SubstationGroups` says whether a group is known. `GroupSelector` follows all selected groups unless it is, and asks again in the background. The group of a substation that is added
later joins at its oldest event, or gives a `failure` if the bundle lacks it. `watch` for one group exits with 2 if that group does not know the substation.

**Cost.** A filter on a substation without an assignment fetches the placements every 10 s.

A substation of a cell in which the bundle has no group needed [a further fix](filter-misses-substation-of-other-cell.md).

**Tests.** The three tests of filters in `AssignedSubstationTest`, and `watchOfOneGroupRefusesASubstationThatTheGroupLacks`.
