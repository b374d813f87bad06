# Root's `client add` locks out the owner of `fleet`

**Open, with no test and no attempt.** Found by an independent tester (a model).

**How it shows.** Root runs `client add` once in a directory of another user. That user's next `client add` exits with 2 and `AccessDeniedException`, until the files are given to the owner.

**Cause.** `FileTrees.writePrivateFile` creates files with mode 0600 and the caller as their owner. Only [lock files](bug-root-lock-file-blocks-owner.md) get the directory's owner.
