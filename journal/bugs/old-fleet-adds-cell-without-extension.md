# An older copy of `fleet` adds a cell without the pinned extension

**Open.** Found by an independent tester (a model), on real hosts. It is what [an earlier fix](added-cell-lacks-pinned-image.md) left.

**Symptom.** A copy from before an extension's build added a cell, while the groups ran 0.4.0 or their cell was down. `init` and `format` exited with 0, in 2 of 2 runs of each case.
In the one run that reached its end, the new group committed a command that the interlock refuses, and was `healthy`. The control did not finish.

**Cause.** `init` cannot learn the application in those cases, and leaves the choice to `format`. That asks only if the bundle holds a later image, which this copy never built.

**Proposed, not attempted.** `init` marks the new bundles if it could not tell, and `format` then requires `--image`. That changes the steps after every offline `init`.

**Tests.** `InitialImagesTest.requiresTheImageOfACellThatAnOlderCopyAddedWithoutAnAnswer` is expected to fail. The script of this name is in `experiments/finds/operator`.
