# An integer with `.0` or an exponent was rounded

Found by an independent tester (a model).

**Symptom.** `9007199254740993.0` was stored as 9007199254740992.

**Cause.** Only text of digits alone was checked.

**Fix.** The check goes by the value. Cost: a float above 2^53 that is printed with more digits than its shortest form
is refused.

**Test.** `ValuesTest`.
