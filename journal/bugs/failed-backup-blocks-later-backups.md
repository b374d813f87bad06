# The files of a failed backup kept the disk full

**Found by.** An independent tester (a model).

**How it showed.** After one backup had filled its disk, every later one failed with a stack trace, although the operator had made room for the old backup and a new one.

**Cause.** Only a complete backup deleted unneeded files. The groups had merged their tables meanwhile, so no later backup needed the failed one's.

**Fix.** A backup that fails on its disk deletes every state file that the index does not need, and prints one line. After any other failure the files stay, so that a repeat resumes.
If those files, or a killed command's, fill the disk, one more backup fails and deletes them.

**Test.** `BackupDirectoryTest.deletesOnlyTheFilesOfFailedBackups` covers the deletion, and `BackupIT` a full disk.
