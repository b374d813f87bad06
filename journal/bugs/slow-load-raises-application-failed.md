# A slow load of the application counted as a hung call

**Found by.** An independent tester (a model) suspected it from the source. A unit test reproduced it.

**How it showed.** A call that waited over 5 s for a new instance was reported as not returning, which raises `application_failed` for a correct application.

**Cause.** `MeteredApplication` waited for the instance inside the call that `CallMonitor` times.

**Fix.** The monitor waits for the instance first. Its initializers have step limits, and have all returned once at the replica's start.

**Cost.** None.

**Test.** `CallMonitorTest.ignoresASlowLoadOfTheApplication`.
