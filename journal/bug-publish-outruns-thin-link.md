# `publish` failed on a long file over a thin link

Found by a review of the code (a model), as an item to reproduce.

**Symptom.** In a model of 130 lines a second, the last of 2,048 lines in flight waits 16 s, and expires after 8 s.

**Cause.** The window was fixed, and an expiry counts from the submission.

**Fix.** `PublishWindow` starts at 16 lines, and follows the latency. Cost: 7 round trips until it is full.

**Test.** `PublishWindowTest`.
