# The lists of all groups omit an added cell, and name no missing group

Found by an independent tester (a model). **Open.** No fix has been tried.

**Symptom.** After `group add` in an added cell, a console with its earlier bundle gets no alarm of that cell from `GET /v1/alarms` or `alarm list`, and neither `missing_groups` nor a notice says so.

**Cause.** [The missing groups](http-lists-omit-added-group.md) come from the bundle's group count and the placements of the bundle's own cells. A placement lists only its own cell's groups.

**Why it is open.** A console can read nothing that shows an added cell. The groups record it as a roster marker, which only administrators may read, and which has no group numbers.
A fix needs the deployment's group count in each cell's signed placement, or a new read for consoles. Either changes a format or the protocol, and must work beside replicas and clients of 0.4.0.

**Tests.** `GrowthIT.missingGroupsIncludeThoseOfTheAddedCell` is expected to fail. The script is `clients/lists-omit-added-cell`.
