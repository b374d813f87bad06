# A killed `client add` that another copy repeats leaves the client `revoking`

**Found by** an independent tester (a model). The script of this name in `reproductions/operator` has the scenario.

**How it showed.** `client add --console 0` was killed between its revocation and the new bundle, and repeated in another copy of `fleet`. The first copy listed the working console as `revoking`.
`client rotate --all` there exited with 0 and omitted it without a message, so its key stayed in service.

**Cause.** A pending revocation is a file that only the same directory's next bundle or `client revoke` deletes, and `rotate --all` filtered by it.
[An earlier fix](killed-add-drops-console-groups.md) extended that state from the revocation itself to the new bundle.

**First fix.** `rotate --all` issues no bundle, names the clients and exits with 2 if a group accepts a client whose revocation is pending.

**Fix of the cause.** The file now has the revocation's generation. A command that has fetched the rosters ends the state if each possible group of the client has reached that generation, and one has a later bundle.
The groups that the client is owed are kept.

**Rejected.** Ending it for any provisioned client would hide an unconfirmed revocation of a stolen key. Comparing the directory's own rosters would too, since they can have entries that no group has.
For a console the generation alone is not enough: a rotation raises it without stopping the waiting commands, so the revocation's marker is required too.

**Cost.** A file of an earlier release has no generation, so it needs a repeat of `client add` or `revoke`, as before.

**Tests.** In `RevocationIT`, `replacementInAnotherCopyEndsAPendingRevocation` was expected to fail. `rotationOfAllClientsRefusesToOmitOneWithAPendingRevocation` used the same scenario, which now rightly rotates.
It now kills the revocation before it is sent, and lets another copy add a group and rotate.
