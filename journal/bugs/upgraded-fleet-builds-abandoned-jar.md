# After an upgrade from 0.1.0, `image build` inherited an abandoned jar

Found by an independent tester (a model). Fixed.

**Symptom.** A jar that 0.1.0 had built but never pinned went into the next image without `--application`, and the groups activated it.

**Cause.** `image build` counted the versions of the latest image. Release 0.1.0 recorded none, so that was the converted initial image with
one version, while `application.jar` was the jar built last. For the same reason a new image lacked the other converted versions, of which one may be active.

**Fix.** In a directory with images of an earlier release, `image build` counts and includes the versions of all converted and later images. With none, which means
that `upgrade` has not run there, it also asks for `--application`.

**Tried and failed.** Counting all images in every directory also counted the image of an interrupted first `init`
(`DeploymentTest.keepsNoApplicationOfAnInterruptedFirstAttempt`).

**Test.** `ReleasedBundlesTest.imageBuildInheritsOnlyTheSoleApplicationOfTheFirstRelease`, which failed before.

**Cost.** None.
