# `watch --acknowledge` printed an expired command as live

Found by an independent tester (a model).

**Symptom.** A line entered an empty pipe 2.1 s after its expiry.

**Cause.** Only the main thread flushed, and it waited for the previous acknowledgement.

**Fix.** The listener flushes each line, and acknowledgements are asynchronous. Cost: one system call a line.

**Test.** `EventPrinterTest`.
