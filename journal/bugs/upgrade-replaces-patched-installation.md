# `upgrade` from 0.1.0 replaced a patched `gridcast-grid.jar`

An independent tester (a model) gave the lead. Fixed.

**Symptom.** A real cell ran 0.1.0 with a changed class in the installation's `gridcast-grid.jar`. After the upgrade the change was gone, with no warning.

**Cause.** An image of 0.1.0 without `application/application.jar` counted as the bundled application, whatever its class path held.

**Fix.** That jar is now compared with the release's, [as for 0.2.0](upgrade-replaces-modified-grid.md), and one that differs is kept, with a warning. The three digests are from
`javac -g --release 17` of JDK 17, 21 and 25 on `grid/src/main` of `bbc4acf`. The one for javac 17 equals that of a Maven build, and of the fixture.

**Test.** `ModifiedGridApplicationTest`, whose new case failed before.

**Cost.** If another compiler built 0.1.0, an unmodified grid application needs a rollout before the new clients can use it.
