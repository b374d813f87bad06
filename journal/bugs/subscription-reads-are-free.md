# A subscriber's disk reads were free

Suspected by a reader of the code (a model), and reproduced in a unit test. Fixed.

**Symptom and cause.** `Subscriptions.sendPage` charged the bytes that it sent, and not the page that it read. A subscriber that kept restarting
in a cold backlog could spend its 64 MiB/s on 4,000 pages a second, each a read on the applying thread. The delay was not measured on a real cell.

**Fix.** Each read from the device costs 32 KiB of the client's byte budget. At the usual 100 µs for a read, that is at most a fifth of the thread.

**Cost.** A subscriber reads a backlog that is not in memory at 21 to 32 MiB/s instead of 64. Live events cost what they did.

**Test.** `SubscriptionsTest.chargesDeviceReadsToTheSubscriber`.
