# Each interrogation during a long replay raised the same change again

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** After a kill at 64 kbit/s, interrogations overtook 8 buffered steps of a tap changer. The last step raised two alarms without `possible_repeat`.

**Cause.** The earlier steps' reports replaced the polled reading, so the next interrogation found a change again.

**Fix.** A polled change that equals an inferred alarm whose report is still due is a possible repeat.

**Test.** `GatewayReplayTest.flagsSecondInterrogationThatOvertakesReportOfInferredAlarm`.
