# An expensive call into the JDK stalls its group (open)

**Found by.** An independent tester (a model), who compared the manuals of 0.3.0 and 0.4.0.

**How it showed.** A backtracking regular expression or a huge `BigInteger` runs to the timeout, so its group waits for 2 to 4 s, once in 8 s for each client. Release 0.3.0 rejected it by its steps.

**Cause.** [The worker process](../worker-process.md) replaced the [estimates of the JDK's work](jdk-work-stops-group.md) with a timeout.

**Tried and failed.** `experiments/call-budget/counted-regex.patch` charges one step for each character that a matcher reads. These are single runs without the worker's timeout, in CPU time on a loaded machine:

| call | without the patch | with it |
| --- | --- | --- |
| `(a\|aa){1,90}\1b` on 40 characters | not finished after 25 s | rejected in 0.5 s |
| a search for `[a-z]+=\d` in 8 KiB of letters | **answered in 0.18 s** | **rejected** |
| 28 times `(?:\|)` and then `(?!)`, which reads no character | 9.0 s | 8.7 s |
| `BigInteger.valueOf(7).pow(20_000_000)` | not finished after 25 s | the same |

So the count rejects an ordinary call that 0.4.0 answers, and still does not bound a regular expression. A timer that made such a call would be dropped. A stall is the smaller harm, so it was not landed.

**Also considered.** Neither option was built.

| option | obstacle |
| --- | --- |
| Restore the estimates, about 1,000 lines. | They reject calls that the manual of 0.4.0 allows: the test's expression reads 49,000,000 characters in 0.7 s. They change each instrumented jar, whose digest a backup of 0.4.0 must match. They never covered XPath or deserialization. |
| A shorter timeout. | The manual gives a call 2 s, and a new worker's code is not compiled yet. |

An application that declares a shorter timeout in its jar would avoid both obstacles.

**Test.** `CallBudgetTest.rejectsABacktrackingRegularExpressionByItsSteps` is expected to fail.
