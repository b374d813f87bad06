# `publish` accepted some integers that a float cannot hold, and refused some that it can

**Found by.** An independent tester (a model).

**How it showed.** `publish` accepted 18014398509481990, whose nearest float is 18014398509481992, and refused 2^60.

**Cause.** `Values.parseNumber` compared the input with the float's shortest decimal, and not with its exact value.

**Fix.** An integer must equal the float exactly. With an exponent, as in `2e23`, the shortest decimal is accepted too. Integers below 1e21 are printed
exactly, so that `publish` accepts whatever `read` prints.

**Cost.** An integer above 2^53 can be printed with other last digits than in 0.2.0. It names the same float.

**Test.** `ValuesTest.printsNumberAsUsersExpect` and `refusesNumberAndQuotesIt`; four cases fail without the fix.
