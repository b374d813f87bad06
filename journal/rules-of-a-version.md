# Fixes that change what an entry computes

[An offline upgrade](upgrade-of-shards.md) has replaced this design.

**Problem.** Several fixes change the results of entries in the replica's own code. Old and new replicas must never apply one log differently, and a cell of 0.4.0 that was killed must replay
its last entries with the results that its clients were given.

| option | why not, or why |
| --- | --- |
| Raise the state version, and convert offline. | The cell stops, and `upgrade` must replay with the old image's code, as it does for three releases in 5,000 lines. No stored row needed converting. |
| A new kind of entry that switches the rules. | It changes the wormhole and the cell log's format. |
| **Store the rules' revision in the application version's jar.** | The wormholes already activate a version at one entry, and only once every running replica has it. A replay already uses the version of its time. |

**How it works.** `ImageStore` adds `META-INF/gridcast/rules` to each version that it builds. A jar without it has revision 1, that of 0.4.0. `Executor.hasRevisedRules` selects the rule.
The entry also holds the digest of the jar without it, which is the version that 0.4.0 gave the same code. A backup records that digest, so it restores across the releases.

**Going back.** Release 0.4.0 copies newer versions into the images that it builds, and its replicas would run them by the old rules. So a host refuses to prepare such an image.

**Cost.** The old rules stay in the code, beside the new ones. A security fix among them takes effect only with the rollout.

**Tests.** `ImageStoreTest`. `ReleasedDataIT` starts killed cells of 0.4.0, one of them in a move and one with an extension, rolls the present image out, and restores that release's backups.
It continues the fixture's event id, and finds the spool's command and values. No test runs old and new replicas side by side under load.
