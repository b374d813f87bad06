# With 7,000 stored points at 64 kbit/s, data transfer never started

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** The outstation closed each connection after 35 s. Now data transfer starts after 3 s.

**Cause.** The gateway read whole pages of points before it served the socket.

**Fix.** `ReadingLoader` reads a stored value when a frame first needs it, in 23 bytes. Only fingerprints and
named points are read before STARTDT, while test frames are answered.

**Cost.** Each connection's first frame of an alarm address waits for one read.

**Tried and failed.** On paper: comparing in the group needs no read, but the group stream would show an
inferred alarm's update without its flag.

**Test.** `GatewayTakeoverTest.answersTestFrameWhileStateLoads` and `readsOnlyStoredPointsThatFramesNeed`.
