# `start` checks the firewall and the cell log's disk

**Problem.** Both guards were steps in the manual. With the default layout, a replica could fill the cell log's file system between two measurements, and nothing noticed a firewall that was never loaded.

**Decision.** `StartChecks` runs before the host opens a port, and names every failed check at once, with the key that waives it. Each host sends its own inventory's waivers with its status, so `status --inventory` shows one that only that host has.

| guard | options | choice |
| --- | --- | --- |
| log disk | Require a quota on the replicas; reserve the log's space; require two file systems. | The last. Quotas bound each user and not their sum, and the log's snapshots need new files. Btrfs subvolumes and ZFS datasets of one pool count as one. |
| firewall | Let `start` load the rules; compare each rule with the inventory; check the tables and probe. | The last. The inventory lacks the clients' and monitors' addresses and the interfaces, and a comparison would refuse any local addition. |

The firewall check needs each table of the machine's layout, not dormant, with rules in its base chains. Then it tests the two values whose example defaults fail open: the first and last replica user must be unable to dial a listener of
the launcher, and `link_interface` must be the interface with `wormhole_address`. Wrong addresses mostly fail closed.

**What failed.** The units only ordered themselves after `nftables.service`, which Debian does not enable, so no machine would have started after a power failure. An independent tester (a model) found that. Each unit now loads its file.

**Not covered.** Rules that are removed after the start; a sparse image or thin volume whose space the replicas share. The Btrfs and ZFS cases were not run.

**Test.** `StartChecksIT` runs `start` with the packaged rules in its own namespaces, with one defect in each case.
