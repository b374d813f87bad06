# `init` ignored lower client counts

Found by an independent tester (a model). Fixed.

**Symptom.** A console that was removed from the inventory, and one that lost a group, kept their access, in silence.

**Cause.** `init` took the clients and their groups from the existing bundles.

**Fix.** `InventoryClients.applyChanges` compares the two inventories before the old one is replaced. It revokes removed clients, withdraws lost groups and adds gained ones.
A withdrawn group has a higher generation than the console's others, so a bundle's generation is now chosen for each group. Clients that `client add` created are untouched.

**Test.** `DeploymentTest.appliesLowerAndHigherClientCounts`, which failed before.

**Cost.** The inventory's rule moves most consoles when `groups_per_console` changes, so they then need their new bundles.
