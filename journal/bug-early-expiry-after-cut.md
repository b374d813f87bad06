# Messages expired early after a clock step and a cut

**This bug is open.** Found by the recorded-history check, in 7 of 196,171 calls of one run.

**Symptom.** All wall clocks were stepped by 30 s, and the clients were then cut off from 6 hosts for 10 s. Messages with an expiry of 10 s were answered `expired`
after about 8.2 to 8.7 s. None was applied, so the answer was true.

**Cause.** Not traced. The expiry comes from the lower bound of the client's estimate of the agreed time, as in [first-message-expires-early](bug-first-message-expires-early.md).

**Test.** None yet: it has not been reproduced deterministically.
