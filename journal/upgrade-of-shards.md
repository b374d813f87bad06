# Upgrading a cell that has shards

**Problem.** Release 0.5.0 changes the client protocol, the cell log, the wormhole's interface and what some entries compute. A cell of 0.4.0 that lost its power has up to 10 s of entries
after its last checkpoint, and they must get the results that its clients were given.

| option | outcome |
| --- | --- |
| A third [revision of the rules](rules-of-a-version.md), selected by the application's jar | Every old rule and the old cell log's decoder stay in the product. Two revisions already took a condition in 12 classes. The old image could not talk to the new wormhole either. |
| Require a clean stop with a checkpoint | It breaks the promise for a power failure, and `dev` could not open its directory. |
| Call the old `Executor` directly, as for 0.3.0 | A shard's entries also pass through adoptions, placements, chunked records and compactions. The upgrade would repeat that logic. |
| **Run the old `ReplicaCore` and store, from the pinned image, as a joiner without peers** | Chosen. The old rules leave the product. |

**How it works.** `ReplayPorts` implements the old interfaces by proxies: a batch log over all hosts' segments, no network, and workers that never answer. The results of verified calls are records in the log,
so no code of the operator runs, and `--accept-replay` is not needed. One more entry, a repeated commit of the last checkpoint with a later time, makes a checkpoint due and reaches no group.
The upgrade takes that checkpoint's group roots, and writes the shard's metadata in the new layout. The store's files are hard links, so nothing is copied.

The images of 0.4.0 and of `165f9e50` differ in `Applications` and `BatchLog`; one proxy serves both. No image has the wormhole, so the module has that of `165f9e50`, which reads both logs.

**Rows.** No change of this release alters a stored row: new fields are optional and trail the old ones. So `ROW_VERSION` stays 5, and an old backup restores as it is.

**Extensions.** A version's jar holds the extension beside the grid's classes. The upgrade keeps the extension's instrumented classes, and adds the new grid's. A jar of 0.4.0 does not record the extension's digest,
so backups name it by its old version until the next rollout.

**Cost.** The state is hashed twice: by the import, which repairs it from the copies, and by the old store. At 1.3 GB/s a core, with one thread for each shard, 300 GB in 5 shards would take about 46 s for the first pass, if the disk
kept up (calculated, not measured). Importing only after a blocked restore would save that pass.

**Trial.** A cell of `165f9e50` with 2 shards took 1.43 million confirmed updates and a move, and was killed under that load. All 7 hosts printed the same state, in 40 s together on a crowded machine,
and no point had a value below a confirmed one. The first attempt failed at the start: the checkpoint's layout had gained a field that the conversion lacked. It now decodes its own result.

**Tests.** `ShardUpgradeTest`, `ReleasedDataIT` and `AmendedReleaseDataIT`, on killed cells of both commits: one in a move, one with an extension, and one with an application of its own.
No fixture has an `ADOPT` record after its last checkpoint on a host that lacks the files.
