# The lists of all groups omit an added cell, and name no missing group

Found by an independent tester (a model). Fixed.

**Symptom.** After `group add` in an added cell, a console with its earlier bundle gets no alarm of that cell from `GET /v1/alarms` or `alarm list`, and neither `missing_groups` nor a notice says so.

**Cause.** [The missing groups](http-lists-omit-added-group.md) come from the bundle's group count and the placements of the bundle's own cells. A placement lists only its own cell's groups.

**Fix.** Each cell's placement states the deployment's number of groups, which are numbered without gaps. `group add` publishes it in the other cells.
An added group has no data before its first substation, so `client add --groups` first repeats that step, in case it was interrupted. So does `client list`, which the changelog asks for after the upgrade from 0.4.0.

The number is a marker among the assigned substations: substation 2,147,483,647 - G in the last group G, which this cell does not hold. Replicas and clients of 0.4.0 pass it on, and their `fleet` keeps it.

**The fix exposed another bug.** A copy of `fleet` had an unsent addition of a group that another cell then got. The first cell's newer placement replaced the unsent one, but the administrator's bundle kept that group
in the wrong cell, so `client list` timed out. The bundle now [follows the placements](move-keeps-dropped-group-in-bundle.md). `GrowthIT.growsUnderLoadWithoutNewBundles` failed without that.

**Rejected.**

| option | reason |
| --- | --- |
| a new field in the placement | Release 0.4.0 refuses it as malformed, and disconnects the replica that sent it. |
| a roster marker, with a new read for consoles | A new replicated result, and an ordered read for each list. |
| publishing the number before the addition | A failed addition would leave a missing group that does not exist. |

**Cost.** With several cells, `group add` also waits for each shard of the other cells to commit a placement. Each such command takes one of the 4,096 assigned substations of those cells, 7 bytes.
Once groups were added, the three commands fetch each cell's placement once more.

**Tests.** `GrowthIT.missingGroupsIncludeThoseOfTheAddedCell`, `AssignedSubstationTest.listNamesTheGroupsOfAnAddedCell`, and the script `clients/lists-omit-added-cell`.
