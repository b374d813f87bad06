# After a killed `image build --application`, a plain build took that jar

Found by an independent tester (a model), by killing the command at each of its renames.

**Cause.** The jar was kept before `latest-image` named its version. The next build then saw one version, and did not ask which was pinned.

**Fix.** `latest-image` is written first.

**Test.** `DeploymentTest.recordsVersionBeforeItKeepsTheJar`.
