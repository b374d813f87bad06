# Leads that nobody has reproduced

Independent testers (models) found these by reading. Each still needs a run.

| where | suspicion |
| --- | --- |
| `client add` | From a backup during one group's outage it may skip a revocation. Its 2.5 s may be too short to ask 300 groups. It takes no lock against `init`, and needs each cell's first host bundle in `fleet`. |
