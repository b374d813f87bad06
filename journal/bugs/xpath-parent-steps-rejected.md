# Ordinary XPath expressions and constant stylesheets were rejected

**Found by.** An independent tester (a model), as regressions of an attempt to [bound the JDK's work](jdk-work-stops-group.md). No release had them.

**How it showed.** `//Terminal[@node='n3']/../../../@name` exceeded the budget on a document of 951 characters. A stylesheet that was a constant of the jar was rejected
too (constant-stylesheet-rejected).

**Cause.** The price of an expression was the document's nodes to the power of its axes. Every stylesheet was rejected, whoever had chosen it.

**Fix.** Both are undone. A finer estimate was not built: without evaluating an expression, it must still assume that each step selects all nodes. So it would reject a join
such as `/a/b[@id = /a/c/@ref]` on 3,500 nodes, which takes milliseconds if there is one `b`.

**Cost.** An expensive expression or stylesheet can stop a group again, as in release 0.2.0.

**Test.** The cases `XPath parent steps` and `XSLT` in `CallBudgetTest`.
