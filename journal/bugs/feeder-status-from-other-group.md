# The feeder example answers for another group's substation

**Found by.** An independent tester (a model).

**How it showed.** `call --group 0 query 'status 1'` printed `in_service` for an isolated feeder of group 1.

**Cause.** A missing row means in service, and an extension could not ask whether a substation is in its group.

**Fix.** `GridView.requireSubstation` checks that, and the example calls it. A check for the feeder's points would have refused a substation that has not published yet.

**Cost.** One more method of the interface.

**Test.** `FeederExtensionTest.statusOfAnotherGroupsFeederIsRefused`.
