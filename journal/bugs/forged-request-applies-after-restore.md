# One faulty member got an administrator's unsigned request applied during a restore

Found by an independent tester (a model). Fixed.

**Symptom.** A forged revocation under a used sequence number of the administrator's session applied directly after the adoption, and locked a substation out.

**Cause.** No signature was checked for a used number. The adoption replaces the sessions, so the number was free again.

**Fix and cost.** Those of [the same forgery in a move](forged-request-applies-after-move.md).

**Not a bug.** The genuine requests that the empty group has applied can be proposed again after the adoption. The new epoch expires those that have an expiry, and none is an update or a multicast,
since a group that has had one adopts nothing. A repeated roster entry or order changes nothing.

**Test.** `AdoptionAttackTest.forgedRequestDoesNotApplyAfterARestore`, which failed before.
