# Serializing a set whose keys share an object stalled a group

**Found by.** An independent tester (a model) of [the fix for sets of objects](serialized-set-of-objects-differs.md). No release had it.

**How it showed.** A call serialized a `Set.copyOf` of records that all referred to about 900 objects. It took 1.2 s for 2,000 keys, and raised `application_failed` for 60,000.

**Cause.** The uncharged search for identity hashes had a limit of 1,000 objects for each key, and used reflection and a regular expression on each object.

**Fix.** The search also stops above a mean of 32 objects a key, and examines each class once.

**Cost.** A set of many larger keys is written in insertion order, so its bytes differ from those of release 0.2.0. Both forms are read alike.
The search is still not charged, like the rest of [serialization inside the JDK](jdk-work-stops-group.md).

**Test.** The case `serialized keys of one list` in `CallBudgetTest`.
