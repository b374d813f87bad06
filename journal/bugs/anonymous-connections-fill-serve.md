# Connections without the token could hold all 1,024 of `serve`

Found by an independent tester (a model), from reading. Fixed.

**Cause.** The limit applies before the token is checked, and each byte resets the idle timeout.

**Fix.** While all are open, `AnonymousConnections` closes those that have not sent the token within 2 s. A peer that keeps reconnecting still delays others by some seconds.

The same review found that a malformed chunk got 500, which means an unknown outcome. It now gets 400. The manual and the OpenAPI description name the further statuses and limits that it listed.

**Test.** `HttpConnectionsTest`.
