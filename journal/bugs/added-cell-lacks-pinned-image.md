# A group in an added cell ran without the pinned extension

**Found by.** An independent tester (a model), on real hosts.

**How it showed.** An interlock extension was rolled out, and then a cell was added and pinned as the manual said. Its new group accepted a command that the first cell refuses, and was `healthy`,
until its replicas were rebuilt. A replacement host from such a bundle lacked the pinned image, and halted the rollout.

**Cause.** Only a cell's log records a pin. Every empty cell, added or formatted again, started with the image of the first `init`, and a new bundle had no other.

**Fix.** An empty cell no longer starts with a guess.

- When `init` adds a cell, it asks all groups for their application, and gives the new hosts the newest image with it. It refuses a copy of `fleet` that has no such image. A later `init` keeps each cell's image.
- A new bundle also gets the images that were built after its own.
- `format` refuses a bundle with a later image of another application, until `--image` names one. This covers a formatted cell, an offline `init`, a rollout under way, and groups of 0.4.0, which report no extension.
  An image has the versions of all earlier ones, so their lists show the order without a new record.

**Elsewhere.** A move stays within its cell, and compares the applications. A replacement host takes the pin from the cell log, and falls back only to an image with the active version.

**Rejected.** A restart in the runbook left the cause. A check in `group add` needs a new message, since a shard without groups answers no order, and misses a formatted cell.
The image built last may never have been pinned, or lack the extension.

**Cost.** `format` needs an option after a rollout, which replaces the pin and the restart. Pins remain per cell, so a cell that is installed and then left out of a rollout keeps its image, with or without groups.
An `init` that cannot ask the groups, from a copy that never built the pinned image, [still gave the first one](old-fleet-adds-cell-without-extension.md).

**Tests.** `InitialImagesTest` and `GridcastCommandTest.formatRefusesToGuessBetweenApplications`. `reproductions/operator/added-cell-lacks-pinned-image` covers the question to the groups.
