# An older copy of `fleet` added a cell without the pinned extension

**Found by** an independent tester (a model), on real hosts. It is what [an earlier fix](added-cell-lacks-pinned-image.md) left.

**How it showed.** A copy from before an extension's build added a cell, while the groups ran 0.4.0 or their cell was down. `init` and `format` exited with 0, in 2 of 2 runs of each case.
In the one run that reached its end, the new group committed a command that the interlock refuses, and was `healthy`. The control did not finish.

**Cause.** `init` cannot learn the application in those cases, and left the choice to `format`. That asked only if the bundle held a later image, which this copy never built.

**Fix.** If `init` could not select the image of an added cell, it writes the empty file `image-unknown` into the cell's directory and bundles. `format` then requires `--image`, and deletes the file in its bundle.
A later `init` keeps the file, also in a bundle that it writes anew. It is not a key of `host.toml`, which earlier releases could then not read.

**Cost.** `format` needs the option after every `init` that adds a cell offline, during an outage or a rollout, or beside groups of 0.4.0, also in a deployment that has only one image. The refusal names that image.

**Tests.** `InitialImagesTest.requiresTheImageOfACellThatAnOlderCopyAddedWithoutAnAnswer`, which was expected to fail, and the two tests after it. The script of this name is in `reproductions/operator`, and passes with its default trigger, the outage.
