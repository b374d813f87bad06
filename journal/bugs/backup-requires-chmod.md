# `backup` failed on a target that refuses `chmod` or `chown`

**Found by.** An independent tester (a model), on FAT, on FUSE mounts, and in a directory that a group shares.

**Cause.** The command always set the modes of the directory and its files, and as root the owner of the lock file.

**Fix.** It still tries each. If the directory's mode cannot be changed, it prints that mode in a warning, and writes the backup.

**Test.** `BackupDirectoryTest.writesToADirectoryWhoseModeAndOwnerItCannotChange`.
