# On JDK 17 without a UTF-8 locale, `read` printed `?` for non-ASCII names

Found by an independent tester (a model).

**Symptom.** Two different points printed alike.

**Cause.** The writers had the default character set.

**Fix.** All commands write UTF-8.

**Test.** `GridCommandsIT.printsNamesInUtf8WhateverTheDefaultCharset`.
