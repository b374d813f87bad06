# A refused `client add --groups` revoked a console

Found by an independent tester (a model), in an unreleased fix. Fixed.

From a backup of the administrator's directory, one group's withdrawal was recorded for all groups, and the next command sent it. The cause and the fix are those of
[repeated-add-during-group-outage](repeated-add-during-group-outage.md).

**Test.** `RevocationIT.groupThatWasWithdrawnAloneStaysWithdrawnAndAffectsNoOther`, which failed before.
