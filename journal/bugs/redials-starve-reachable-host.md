# Dials to unreachable hosts starved the other links of a runtime

Found by an independent tester (a model), by reading.

**Symptom.** Beside an unreachable cell of 300 groups, a host that had returned was not dialled within 20 s. Its expected wait was over 40 minutes.

**Cause.** All links whose last dial had failed slowly competed for 1.5 dials a second, and for the credits of a success.

**Fix.** The hosts take turns, and a quick handshake also earns dials that only its own host can use.

**Test.** `RedialLimiterTest`.
