# A call that caught its limit was committed half done

**Found by.** An independent tester (a model).

**How it showed.** A batch of transfers skipped each item that threw `RejectedMessageException`. The limit on state access struck between two writes, the call succeeded, and a sum that must be 0 was -3.

**Cause.** The limits threw the type with which applications refuse messages, and nothing remembered them after a normal return.

**Fix.** `BufferedTransaction` records its first rejection, throws it before each later access, and makes it the outcome. That covers the work, the written bytes, every length, the topic and an unknown recipient.

**Cost.** An application can no longer catch an oversized value or an unknown recipient and go on. It must check first.

**Test.** `StateAccessTest.rejectsACallThatCatchesItsRejection`.
