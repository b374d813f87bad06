# A substation's call of an extension is refused as malformed

**Found by.** An independent tester (a model).

**How it showed.** `call --substation 1 query 'status 1'` got "grid format version=115, expected 1".

**Cause.** A substation may not call the extension, so its message went to the grid application's decoder.

**Fix.** The refusal names the role and `--console 0`. The command keeps its identity, since a user's application may take calls from substations.

**Cost.** None.

**Test.** `GridExtensionTest.substationsCallIsRefusedForItsRole`.
