# `publish` failed on a long file over a thin link

Found by a review of the code (a model), as an item to reproduce.

**Symptom.** At 64 kbit/s with `--timeout 15`, it committed 269 of 3,000 lines and exited with 2. Now it commits all.

**Cause.** The window was fixed, and an expiry counts from the submission.

**Fix.** `PublishWindow` starts at 16 lines, and follows the latency. Cost: 7 round trips until it is full.

**Test.** `PublishWindowTest`.
