# Without a cell's first host bundle, `client revoke` could not run

Found by an independent tester (a model), who moved bundles to their hosts, as the manual seemed to allow. `init` also wrote a bundle without its key, in silence.

**Cause.** The cell's public keys were read from its first host alone, and the manual said to keep only "the rest" of the directory.

**Fix.** Any bundle of the cell supplies them, and `init` keeps a copy in `cells/`. In an earlier release's directory with neither, the error names the one file to copy back.
`init` names each bundle that lacks its key, and still
writes it, since its other files update a running host. The manual and `init` say to copy the bundles and to keep them.

**Test.** `DeploymentTest.worksWithOneHostBundleOfACellAndNamesThoseWithoutKey` and `keepsThePublicKeysWithoutHostBundles`.
