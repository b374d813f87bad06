# A delayed attempt of a keyed command can be accepted after its repetition was refused

**Open.** Found by an independent tester (a model), from reading, and reproduced in the application's tests.

**Symptom.** A request waits in a suspended `serve`. Its repetition through another process gets 409 because of a tag. Once the tag is cleared and `serve` continues, the first attempt is accepted.
A request that `serve` had already read cannot outlive its lifetime.

**Cause.** A rejection discards its writes, so `CommandKeys` records only accepted commands.

**Considered.** Storing the refusal needs a committed update, and so a new result that the clients of 0.4.0 cannot decode, and a new entry in the group stream, where the command must not appear.
It would also refuse a program that repeats a key after a temporary cause such as a full outbox. Neither variant was built.

**Test.** `CommandKeysTest.delayedAttemptGetsTheRefusalOfItsRepetition`, which is expected to fail.
