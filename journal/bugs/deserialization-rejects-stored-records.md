# The metered `ObjectInputStream` rejected stored records, skipped filters and split the replicas

**Found by.** An independent tester (a model), as three regressions of an attempt to [bound the JDK's work](jdk-work-stops-group.md). No release had them.

| name | how it showed | cause |
| --- | --- | --- |
| deserialization-rejects-stored-records | Confirmed records with a cycle, a depth of 2,200 or 5,800 back references could not be read. | The meter walked each collection, also unfinished ones and those that nothing hashes. A filter does not learn the target of a back reference, so each was priced by the largest collection. |
| input-filter-is-skipped | An application that installs its allowlist only on a stream without a filter accepted any class. | The meter was itself the stream's filter. |
| deserialized-table-price-diverges | A `HashMap` of 82 bytes was rejected on JDK 17 and applied on JDK 25. | The meter priced the table's length, which the two compute differently. |

**Fix.** The substitution is undone. A stream's hooks reveal neither which objects the JDK hashes nor the announced size of a map, so a price through them is either no bound or rejects valid data.

**Cost.** A crafted stream can stop a group again, as in release 0.2.0. That needs a hostile client, and loses nothing.

**Test.** The cases `deserialized chain`, `deserialized cycle`, `deserialized references` and `own input filter` in `CallBudgetTest`.
