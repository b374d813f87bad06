# A new `base_port` for a cell left `fleet` without access to it

**Found by** an independent tester (a model): `reproductions/operator/base-port-change-strands-fleet`.

**How it showed.** `init` changed the port of all 7 running hosts. It rewrote `fleet` and its bundles, and then failed. `client revoke` no longer reached the cell, and a host with the new inventory did not start.

**Cause.** `init` offers the placement at the new addresses, where a host listens only after its restart.

**Fix.** If the cell answers, `init` refuses before any change unless a quorum keeps its addresses and ports.

**Rejected.** Sending to the old addresses: replicas and clients would follow the placement at once, and the cell would stop until 4 hosts had restarted.

**Cost.** Exactly 4 hosts could be changed at once before. That now takes two runs.

**Test.** `CellPlacementsTest.addressChangeLeavesAQuorumItsAddresses`.

## One host's new port

**How it showed.** The tester saw once that unchanged hosts print no `status` between one host's new `base_port` and their new `inventory.toml`. A unit test showed that their bundle is refused, so they could not start either.

**Cause.** A bundle or a copy of `fleet` took the addresses from a newer placement, but not the ports, and then found the placement to contradict its inventory.

**Fix.** It takes both. Each host still needs a restart, since the wormholes' control port is the `base_port`.

**Cost.** As with an address, a `base_port` that is edited by hand in a host's inventory is ignored once the placement has changed.

**Test.** `PlacementFileTest.newBasePortInThePlacementOverridesTheInventory`. Not run on real hosts.

## An older copy of `fleet`

An independent tester (a model) found that the same cause disabled every other copy of `fleet`: `reproductions/operator/base-port-change-disables-older-fleet`.
With the fix above, such a copy works, but its `init` would have undone the new port. Another tester showed that with `old-fleet-undoes-port-change`, which now holds. `init` refuses it, as it does for an address. The test is `ClientListTest.initKeepsAnAddressThatAnotherCopyHasChanged`.

## Changes without restarts

**Found by** the same tester: `reproductions/operator/successive-port-changes-strand-fleet`. Five runs of `init`, each for one host and without its restart, left `fleet` without access again.

**Cause.** The check counted the placement's addresses, at which the hosts of earlier changes did not listen yet.

**Fix.** If a changed host answers, a quorum of the unchanged ones must answer too. A silent host's address can still change, so that a cell without a quorum can be repaired.

**Cost.** One more exchange for an address change, of 5 s if no quorum answers.

**Test.** `CellPlacementsTest.addressChangeCountsOnlyHostsThatListenAtTheirAddress`.
