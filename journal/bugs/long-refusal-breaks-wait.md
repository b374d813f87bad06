# A long refusal made `command --wait` exit with 2

Found while moving the wait into `CommandWaiter`. Fixed.

**Cause.** At the expiry, the result's detail repeats the refusal, and could exceed its 256 bytes: `detailBytes=380 is outside 0..256`.

**Fix.** The detail is truncated. The whole refusal was printed before.

**Test.** `CommandWaitTest.reportsTimeoutOfCommandWithTheLongestRefusal`.
