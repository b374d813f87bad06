# A killed `client add` that another copy repeats leaves the client `revoking`

**Found by** an independent tester (a model). The script of this name in `reproductions/operator` has the scenario, including the open part.

**How it showed.** `client add --console 0` was killed between its revocation and the new bundle, and repeated in another copy of `fleet`. The first copy listed the working console as `revoking`.
`client rotate --all` there exited with 0 and omitted it without a message, so its key stayed in service.

**Cause.** A pending revocation is a file that only the same directory's next bundle or `client revoke` deletes, and `rotate --all` filtered by it.
[An earlier fix](killed-add-drops-console-groups.md) extended that state from the revocation itself to the new bundle.

**Fixed part.** `rotate --all` issues no bundle, names the clients and exits with 2 if a group accepts a client whose revocation is pending.

**Cost.** Any unfinished revocation of an accepted client must be finished before `rotate --all`. The other clients can still be rotated singly.

**Open part.** The first copy still lists `revoking`, and cannot rotate the client. The other copy can. `client add` or `client revoke` in the first ends the state, and revokes the working bundle.
The file has no generation, so it cannot tell a later bundle from one that a group has yet to revoke. Ending the state for any provisioned client would hide an unconfirmed revocation of a stolen key.
A fix stores the revocation's generation, and ends the state once every roster has reached it. That changes a stored format, and was not attempted so close to the release.

**Tests.** In `RevocationIT`, `rotationOfAllClientsRefusesToOmitOneWithAPendingRevocation`, and the expected failure `replacementInAnotherCopyEndsAPendingRevocation`.
