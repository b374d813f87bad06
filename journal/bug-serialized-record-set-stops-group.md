# Serializing a set of records with shared references stopped a group

Found by an independent tester (a model) of [the fix for serialized sets](bug-serialized-enum-set-differs.md). No release had it.

**Cause.** The search for identity hashes visited a shared object once for each path to it, and was not charged.

**Fix.** It visits each object once.

**Test.** None in the repository yet.
