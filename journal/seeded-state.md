# Seeded state and slow disks in the benchmark

**Problem.** A host of the full grid holds 300 to 500 GB. The test machines have 24 GB, and loading through the clients runs at about 20 MiB/s. Smaller states fit the page cache, which
hid that every overwrite of a record waited for the disk on the ordering thread.

## Equal files for all groups

One group's tables are written with `BulkLoader`, and cloned for every group with XFS reflinks. The cell starts from that checkpoint as it does after an upgrade. A clone has its own inode, so the page cache,
the verification and the sealing treat it as a file of its own. But a record's key holds its substation's global index, so the groups' files differ.

| option | result |
| --- | --- |
| Hard links | One page cache for all groups, and the sealing skips a second name of an inode. |
| Every group stores the records of all substations | No mapping, but a group reads only its own hundredth, so the whole host reads 4 GiB and the cache answers. |
| A device that patches the keys of each group's copy | Each group needs its own digests: 400 GB of hashing before the start. |
| **Map the index to the substation's ordinal in its group** | Chosen. The benchmark's main class puts the mapping between the application and its transaction. The product has no hook. |

Seeding one host with 100 groups of 4 GiB took 24 s, in one run on 8 shared cores.

What this does not show: a seeded group has one sorted run and no merge due, so merges of 4 GiB never run. A host that refills an empty disk writes unshared blocks,
which do not fit. An answer from another group's unchanged record would pass the check, since the two are equal.

## Delays

| option | result |
| --- | --- |
| `dm-delay`, `null_blk`, NBD, ublk | The test machines' kernel has none of them. |
| `io.max` of a control group | It caps the rate, and adds no latency below the cap. |
| A sleep in the store, as the first experiment had | A hook in the product, which cannot tell a miss of the page cache, and omits the wormhole and the sealing. |
| A preloaded library | The sandbox clears the environment, and the benchmark would need a C compiler. |
| **A loop device on a file of a FUSE server** | Chosen. The server is 150 lines of Java, and the kernel decides what misses the cache. |

**What failed.** At first the 7 hosts of one machine shared one device, whose server synced its image at each flush. Their syncs then waited for each other's flushes, and for the queue that their reads filled: a median of 25 ms, and
4% of the floor's probes were late. Now each host has a device of its own, with its writes over the common image, and each write is synced by itself.

A device serves 128 requests at a time, and has the bandwidth of the machine's memory once its image is cached. Its copies cost the machine CPU time, which the report does not charge to the product.
