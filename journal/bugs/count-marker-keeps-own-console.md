# `init` left valid a console that its own directory had issued

**Found by** an independent tester (a model): `reproductions/operator/count-marker-keeps-own-console`. [An earlier fix](init-keeps-removed-console.md) caused it.

**How it showed.** One copy of `fleet` changed `consoles` to 4 and back to 3, while another raised it to 5. Once the first one's marker had arrived, `init` with 3 in the second exited with 0, and left consoles 3 and 4 valid.

**Cause.** `init` compared the inventory only with the greatest marker, whose writer had not known those consoles.

**Fix.** It also withdraws the clients and groups that only the directory's stored inventory gave, if they have generation 0.

**Limit.** A higher generation may come from a rotation, or from a deliberate `client add` after the removal. `init` keeps such a client, as it does any of `client add`, and names it.

**Cost.** One more pass over the inventory's clients.

**Tests.** The script, and `ClientListTest.initWithdrawsWhatOnlyItsOwnSupersededInventoryGave`.
