# Unsolicited data postponed an interrogation without limit

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** The outstation ignored one interrogation, and sent an unsolicited measurement with cause 20 every 10 s. No interrogation followed in 90 s, and a breaker
read as its old position with good quality.

**Cause.** Since [an earlier fix](ignored-interrogation-is-not-repeated.md), any interrogated data postponed the retry of an unconfirmed interrogation by 15 s.
The periodic interrogation uses the same timer.

**Fix.** Data postpones the retry only while a confirmed interrogation is unterminated, and to at most 10 min after the request.

**Cost.** None is known.

**Limit.** At an outstation that sends no terminations, unsolicited data cannot be told from a running interrogation, so the retry can take those 10 min.

**Test.** `InterrogationScheduleTest.unsolicitedDataPostponesRetryForBoundedTime`.
