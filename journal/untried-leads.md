# Leads that nobody has reproduced

Independent testers (models) found these by reading, or saw them once. Each still needs a run.

| where | suspicion |
| --- | --- |
| `client add` | Its 2.5 s may be too short to ask 300 groups. It takes no lock against `init`, and needs each cell's first host bundle in `fleet`. |
| `upgrade` | A symbolic link at `state/wormhole` in a copy. A 0.1.0 installation with a patched `gridcast-grid.jar` counts as bundled. |
| checkpoints | With a host down, a checkpoint at every view may stall the group. |
