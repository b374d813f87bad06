# An address that changed its type kept its old value

**Found by.** An independent tester (a model), on a real cell with a scripted outstation.

**How it showed.** One double value preceded the first interrogation. All later ones went to `500/double`, and
point 500 stayed a stale single point.

**Cause.** `PointMapper` never took a type off its named point, so that the order of arrival could not swap
two points.

**Fix.** In an interrogation of a settled connection, the type takes the number if the connection has already
had a whole interrogation, and has confirmed this type but not the stored one. The named point is published as
`not_topical` and deleted, and its alarm ends.

**Cost.** The number is stale until the connection settles. The deleted point still counts towards the quota.

**Test.** `PointMapperTest.namedTypeTakesNumberOnceInterrogationLacksStoredType`.
