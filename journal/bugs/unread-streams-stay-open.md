# 16 unread streams kept every other subscriber out

Found by an independent tester (a model). Fixed.

**Symptom.** A minute after 16 clients had stopped reading, a new stream still got 429.

**Cause.** Each write resets Jetty's idle timeout, and completes as long as the kernel can buffer it. With a quiet group that takes hours.

**Fix.** At the limit, a new stream replaces the oldest if that is 30 s old.

**Rejected.** Ending every stream after 30 s makes each consumer subscribe to all groups again, also when nobody waits.

**Cost.** TCP does not show whether a peer reads, so the replaced stream may be one that is read. Its client resumes at its last id. Below the limit, an unread stream stays open until its buffers are full.

**Test.** `StreamPermitsTest`. The class is new, so only the tester's script was seen to fail before.
