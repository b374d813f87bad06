# An ignored interrogation was not repeated

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** During an interrogation of 6 s, a breaker's report was malformed. The gateway interrogated again after 2 s, which the outstation ignored. The breaker
read as its old position, with good quality, until the periodic interrogation.

**Cause.** `InterrogationSchedule` took the running interrogation's data for the answer to the new one.

**Fix.** Once the outstation has confirmed an interrogation on a connection, data counts as an answer only after the request's own confirmation. Earlier data postpones
the retry until it has paused for 15 s, so that requests do not accumulate behind a long interrogation.

**Limit.** The old position is read until the retry. At an outstation that confirms no interrogation, any interrogated data still counts.

**Test.** `InterrogationScheduleTest.dataOfRunningInterrogationDoesNotAnswerUnconfirmedOne`.
