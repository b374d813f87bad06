# `upgrade` replaced an operator's modified grid application

Found by an independent tester (a model). Fixed.

**Symptom.** A site's rule in its own build of `GridStateMachine` was gone after the upgrade, with no warning.

**Cause.** Every jar whose service entry named `GridStateMachine` was taken for the bundled application.

**Fix.** From 0.1.0, only the application on the image's class path is replaced, [if it is unmodified](upgrade-replaces-patched-installation.md). An image of 0.2.0 does not record its jar's origin, so
`BundledGridJar` compares a digest of all entries but Maven's metadata with the release's. Any other jar is kept, with a warning.

The digest depends on the compiler: 87 class files differ between javac 17 and 25, and 17 between 21 and 25. So there is one digest for each of
the three, and a mismatch never causes a replacement. Each is from `javac -g --release 17` on `grid/src/main` of `abfde75`, passed through that
release's `JarInstrumenter`. The one for javac 17 equals that of a Maven build, and of the fixture.

**Test.** `ModifiedGridApplicationTest`, which failed before for both releases. `ReleasedApplicationsTest.replacesTheBundledGridApplication` covers the bundled jar.

**Cost.** An unmodified grid application needs a rollout before the new clients can use it, if another compiler built 0.2.0, or if it was named with `--application` under 0.1.0.
