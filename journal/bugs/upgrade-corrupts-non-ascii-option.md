# `upgrade` in the C locale corrupted a non-ASCII JVM option

**Found by.** An independent tester (a model), on real processes.

**How it showed.** The application read `-Dapp.site=Plzeň`. After `LC_ALL=C gridcast upgrade`, 20 confirmed increments read 0.

**Cause.** `ProcessBuilder` replaces characters outside the native charset with `?`, so the replay had another option than the replicas.

**Fix.** `ReleasedJavaOptions` refuses such an option before the log is archived. A recorded U+FFFD is exempt: the service had lost that character already.
An argument file was not chosen, since a child JVM in the C locale would still decode it wrongly.

**Cost.** The operator must repeat `upgrade` in the service's locale.

**Test.** `ReplayTest.refusesRecordedOptionThatTheLocaleCannotEncode`.
