# Root's `client add` locked out the owner of `fleet`

Found by an independent tester (a model).

**How it showed.** Root ran `client add` once in a directory of another user. That user's next `client add` exited with 2 and `AccessDeniedException`, until the files were given to the owner.

**Cause.** Files were created with mode 0600 and the caller as their owner. Only [lock files](root-lock-file-blocks-owner.md) got the directory's owner.

**Fix.** With `InheritedOwnership`, root gives rosters, revocations and configuration files the owner of their directory. A `chown` by path could hit a file that the owner has
put there meanwhile, so the file is made in a private subdirectory, and changed and renamed through descriptors. A client's bundle goes only to the owner of `authority.key`.
Changing `FileTrees.writePrivateFile` itself would have given away that key when root runs `init` in another user's directory.
A lock file is no longer opened through a symbolic link, whose target root would have truncated.

**Cost.** In that case a bundle passes through a private file in the temporary directory. The directories that root's `image build` and `init` create still belong to root.

**Test.** `FileOwnershipTest`.
