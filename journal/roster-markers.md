# Roster markers

An older copy of the administrator's directory revoked too little, reused a group's number, and made a read-only console writable. It needed three facts that only the
newest copy had: the cells with groups, the generations of unused rotated bundles, and which consoles are read-only.

| option | why not |
| --- | --- |
| Fields in the placement | Clients and replicas of 0.4.0 could not decode it, and its 60 KiB hold no fact for each client. |
| Fields in the roster entry | It changes the wire, the replicated state, the backups and the hosts' files, and works only after a rollout. |
| The number of groups, in place of the cells | Announced before `group add` commits, a failure leaves it too high for good. Announced afterwards, a crash leaves a window for a duplicate. |

We chose entries for administrators that have no bundle, like the entry that marks a roster as complete. A roster keeps the greatest entry of each id, in any order, so each
marker is a register that only rises. It is signed, replicated, kept through a format, moved with its group and backed up, also by replicas of 0.4.0, and no format changes.

| marker | generation | flag |
| --- | --- | --- |
| one for each cell with groups, but cell 0 | 1, or more after [a restore without the cell](bugs/restore-keeps-lost-cell.md) | has groups |
| one for each group | the highest that a rotation has issued | |
| one for each [changed client count](bugs/init-keeps-removed-console.md) of the inventory | the number of the change, and the count | |
| one for each added console | that of the key which the last `client add` issued | read-only |
| one for each [substation that has left its default group](bugs/reassigned-substation-accepts-void-tag.md) | the number of the change; it also counts at 0 | has left |
| two for each rotated console | the range of generations that prove a new key. A revocation raises its start. | |

The ids have room for 500,000,000 consoles. Those with higher numbers get [hashed ids](bugs/high-consoles-share-markers.md) for each rotation and for [their revocations](bugs/rotation-spans-revocation.md), and cannot be made read-only.

A restore with new keys resets all generations to 0, which voids the markers. A directory of 0.4.0 derives the markers that it can from its files, and its next `client list` announces them.
