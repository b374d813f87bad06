# Leads that nobody has reproduced

Independent testers (models) found these by reading, or saw them once. Each still needs a run.

| where | suspicion |
| --- | --- |
| `client add` | Its 2.5 s may be too short to ask 300 groups. |
| `upgrade` | From 0.1.0, a symbolic link at `state/wormhole` in a copy is accepted, and only differing digests reveal it; whether that can lose data was not tried. A 0.1.0 installation with a patched `gridcast-grid.jar` counts as bundled. |
