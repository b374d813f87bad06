# After two simultaneous `client add` commands, a group confirmed a tag that protected nothing

**Found by** an independent tester (a model), from reading. Reproduced on a real cell, with either command suspended. [An earlier fix](simultaneous-client-additions.md) caused it.

**How it showed.** One command added a new substation to its default group, and another assigned it a group. The default group then confirmed a tag for it.
The tester also saw the first command exit with 0, and its bundle revoked without a note.

**Cause.** `Provisioner.confirmSubstationGroup` revoked the substation in its default group without [the marker](reassigned-substation-accepts-void-tag.md), and a substation that is only revoked can be tagged.

**Fix.** It sends the marker before the revocation, if the default group has any entry of the substation. Each command that revokes a bundle of the default group says so, also when the two commands follow each other.

**Cost.** One more roster update, in that case only.

**Limits.** A tag that the default group confirms between the two commands stays there, so the note says to set the tags again. Preventing that needs a marker before every assignment, which after an interruption would block the substation's default group.
Substations from 990,000 on have no marker.

**Test.** `RevocationIT.simultaneousAdditionsLeaveASubstationInOneGroup` now sets the tag, and failed before in both orders.
