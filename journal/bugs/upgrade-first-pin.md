# After an upgrade, a replaced host could pin an image that nobody chose

Found by an independent tester (a model), with the script `operator/upgrade-first-pin`. Fixed.

**How it showed.** A jar was built but never pinned. After the upgrade a replaced host won the first pin with it. The groups had no members,
and after the runbook's repair that application answered.

**Cause.** The converted cell had no pin, and the administrator's directory built its image from the last jar, while the hosts took the one that ran.

**Fix.** The converted image is the genesis's first pin, and each group's application is set there, so `state=` covers both. The directory cannot
know what a cell runs, so it gives each bundle one image for each application in its old images. One of them equals the hosts'.

**Cost.** A replaced host trains each of those images at its first start. If the groups ran different applications, it lacks their common
image, and raises `image_refused` until that is copied.

**Tests.** `InitialShardTest`, and `ReleasedBundlesTest.bundlesGetTheHostsImageWhicheverJarWasBuiltLast` for both releases.
