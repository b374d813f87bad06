# After some reconnections, no new link of a console lasted

Found by an independent tester (a model). Fixed.

**Symptom.** 16 streams on 30 groups reconnected for 30 s, and none was complete 2 minutes later.

**Cause.** A replica closed a whole link when its key had no token for a new channel. The redials of the admitted channels then spent each new token.

**Fix.** Only the new channel is closed, without reading its hello. So each token admits a channel that lasts. A link is still closed at over 2,000 such refusals a second,
which 1,000 channels with their backoff do not sustain.

**Rejected.** Holding the hello until a token is due: the client gives up a silent channel after 5 s, and then dials a new link.

**Test.** `SharedLinksTest.emptyBudgetRefusesOnlyNewChannelsUntilItRefills`.
