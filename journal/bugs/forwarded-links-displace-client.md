# Forwarded connections displaced a client's link

Found by an independent tester (a model), by reading.

**Symptom.** A hostile member can forward a client's connections to a correct one and keep them open. At 80 links of one identity, that member
closed the one that the client used.

**Cause.** The oldest link went first.

**Fix.** Links that have only asked for a lease go first. A client sends nothing else on a link with the wrong key.

**Test.** `ForwardedLinkScenarioTest`.
