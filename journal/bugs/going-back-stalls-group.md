# Going back to an earlier version loaded it on the ordering thread

**Found by.** An independent tester (a model).

**How it showed.** With 4 shaded libraries, a console's update waited 1.6 to 2.2 s at the activation.

**Cause.** Only the newest version was loaded at the start, and any other at its first use.

**Fix.** `ImageApplications` loads the other versions in the background, newest first. A failure is reported only when that version is needed.

**Cost.** Each replica spends the time and memory to load up to 16 versions. It loads none ahead once a quarter of the heap is in use, so the stall remains for an
application with very large constants.

**Test.** `ImageApplicationsTest`.
