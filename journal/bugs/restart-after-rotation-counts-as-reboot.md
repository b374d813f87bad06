# The first restart after `key rotate --cell` counted as a reboot

**Found by** an independent tester (a model), from reading.

**How it showed.** A restart of the hosts' services after a rotation began a new epoch, which expired all waiting commands. The old file also stayed in `/dev/shm`.

**Cause.** The sync marker's name derives from the newest control key, so the restarted wormhole found no file.

**Fix.** The wormhole moves the file when it loads a new key. At its start it also looks under its earlier keys, for a key that was copied while it was down.

**Rejected.** A fixed secret for the name: whoever stole the old key could create the file. A move by the host: the running wormhole reopens the file by name at each write.

**Cost.** 35 lines in the wormhole.

**Tests.** `SyncMarkerTest.keepsItsIdThroughRotationsOfTheControlKey`, and `KeyRotationIT`, which compares a marker's id before and after the rotation.
