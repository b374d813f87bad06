# A stray file in `fleet/clients` was read as a bundle

**Found by** an independent tester (a model), from reading.

**How it showed.** A file such as `._console-0.bundle`, which macOS leaves in a copy, failed the listing of bundles that precedes each change of the rosters. A copy such as `console-0.old.bundle` counted as a second bundle.

**Cause.** The listing checked only the suffix.

**Fix.** It takes only the names that the commands write. That costs nothing.

**Test.** `ClientListTest.strayFilesWithTheSuffixAreNoBundles`.
