# In JSON Lines, `publish` rounded an integer that ends in `0.0`

**Found by.** An independent tester (a model).

**How it showed.** The value `18014398509481990.0` committed, and read as 18014398509481992. As an argument it was refused.

**Cause.** The JSON parser stripped the trailing zeros, which gave the number an exponent. With an exponent, a float's shortest decimal is accepted.

**Fix.** The parser keeps the zeros.

**Test.** `PublicationParserTest.refusesLineAndNamesCause`.
