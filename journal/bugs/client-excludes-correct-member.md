# One faulty substation got any correct member excluded for flooding

Found by an independent tester (a model). Fixed.

**Symptom.** A substation sent 6 members a wrong signature, the seventh large requests, and then the 6 small requests with the same numbers. Within 30 s the seventh was excluded and wiped.

**Cause.** The wrong signature made the client a debtor at 6 members only. They charged the proposer 8 times the price that it expected, and kept its obsolete proposals until that debt was paid.
Their buffers filled, and each further proposal and resend counted as waste.

**Fix.** This is the [second](client-gets-correct-proposers-accused.md) accusation that a client could cause, so each source of a correct proposer's waste now has a bound that it keeps by itself.

- Only ordered requests make a client a debtor, so the members agree on it.
- A voter closes an obsolete or blocked proposal once the proposer has paid the base price, which depends on no member's view. Higher prices only delay votes.
- A wrong signature no longer removes the client's proposed requests. The proposer would have freed their room in its window, while the voters kept them.
- A proposer resends within half of what its peers let it waste.

**Cost.** A hostile proposer's obsolete proposals are read at the base price even while it is penalized, as those of a careful one always were. Large proposals are resent at 2.5 MB/s, after 12 MB.

**Test.** `OrderingAttackTest.clientWithUnequalDebtsGetsNoProposerThrottled`, in which slot 0 was excluded before. The last two changes have no test of their own.
