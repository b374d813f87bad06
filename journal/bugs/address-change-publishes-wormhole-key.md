# An address change published another host's wormhole key

**Found by** an independent tester (a model): `reproductions/operator/address-change-publishes-wormhole-key`.

**How it showed.** After `key rotate --host`, and before the files were copied, `init` changed another host's address. The cell committed the new key, and its host exited at the next restart.

**Cause.** `init` lacked the check of [the other commands](move-publishes-wormhole-key.md).

**Fix.** It makes that check before it writes anything. The key of a host whose own address changes is exempt, since the replacement of a dead host needs both at once.

**Cost.** None. An `init` that cannot reach the cell cannot check.

**Tests.** The script, and `CellPlacementsTest.addressChangePublishesOnlyTheKeyOfItsOwnHost`.
