# A delayed command undid another administrator's address change

**Found by** an independent tester (a model), as a lead on `client add --groups`. Reproduced against one shard's fake replicas.

**How it showed.** A command fetched the placement, and was delayed. Another copy of `fleet` changed a host's address with `init`. The first command then published the old address, and both exited with 0.
`group add`, each step of `group move`, both rotations of keys and a second `init` did the same.

**Cause.** A placement supersedes another only if it keeps its groups, substations and keys, but only the version orders addresses. The version came from the clock at the signature, after the delay.

**Fix.** A version takes the time at which the read of its parent began. A delayed offer then conflicts with the address change, and is applied to it, slot by slot for addresses.
`init` commits its addresses twice. The second version exceeds that of any command that read the old addresses while the first was on its way.
The assignment of a substation now also asks the other cells again, like [that of a group](delayed-group-add-replaces-group.md).

**Rejected.** Raising the version of the cell's keys with each address: two offline changes would supersede another copy's new wormhole key.
A version of one above the parent: after a format, clients hold higher ones. A rule in the replicas: hosts and clients of 0.4.0 also adopt placements.

**Cost.** One more exchange for each publication, and two for an address.

**Limit.** The order relies on the administrators' clocks: a command whose clock is ahead can still undo a change that commits between its read and its offer.

**Tests.** In `CellPlacementsTest`: `delayedAssignmentOfASubstationKeepsAnAddressChange`, `changeThatIsDelayedAfterItsReadKeepsAnAddressChange` and `delayedRotationSupersedesNoAddressChange`, which failed before,
`delayedAddressChangeKeepsAnotherChange` and `addressChangeExceedsAnOfferThatWasSignedBeforeItsCommit`.
