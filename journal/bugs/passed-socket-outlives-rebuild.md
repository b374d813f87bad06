# A passed, unbound socket took a rebuilt replica's port

Found by an independent tester (a model). Fixed: its cause, fix and tests are those of [listener-survives-rebuild](listener-survives-rebuild.md).
