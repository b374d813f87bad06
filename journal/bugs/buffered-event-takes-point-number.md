# A buffered event of a second type took an address's point

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** A single point's event preceded the interrogation. Point 100 became 0, and its measurement
moved to `100/float` for good. From reading, an address that changed its type beside a buffered event stayed
`not_topical`; the test reproduced that.

**Cause.** The first type to arrive on a connection got the number.

**Fix.** The stored type keeps the number. An event before the first interrogation neither replaces nor
confirms that type, so the interrogated type can still take it.

**Cost.** The first event at an address that was not interrogated waits for a read.

**Test.** `GatewayInputTest.bufferedEventOfSecondTypeDoesNotTakeNumber` and
`interrogatedTypeGetsNumberBesideBufferedEvent`.
