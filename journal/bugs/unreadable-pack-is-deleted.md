# A transient read error could delete a move's staged files

**Found by.** An independent tester (a model), from reading. A unit test reproduced it; it was not run on a real cell. The fix that keeps unknown files caused it, so no release has it.

**How it showed.** A group kept its unknown files for an adoption, and the index of their pack was unreadable. Another group's cleanup deleted the pack.

**Cause.** `PackDirectory.hasKeptMember` got the same answer for an unreadable pack as for an absent or malformed one.

**Fix.** An I/O error is now distinct, and keeps the pack while any group keeps its unknown files.

**Cost.** A pack with a permanent error stays allocated until then. One whose last member is deleted during an error may stay until the next start.

**Test.** `FileCatalogTest.keepsAnUnreadablePackUntilNoGroupKeepsItsFiles`.
