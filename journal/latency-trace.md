# Tracing slow messages

The report said how late a message was, and not where. Tails were explained by guesses.

| option | outcome |
| --- | --- |
| Stage times in each reply | Rejected: replies must be equal, and a thin link would pay for them. |
| Every replica records every commit | Rejected: about 8 million records for one run of a cell. |
| A replica prints the commits that were slow for it, and the report joins them by log index | Chosen. |

The tracer wraps the core and its wormhole port, so the protocol's code knows nothing of it. No machine's wall clock is
trusted. A replica takes its fastest recent notice as immediate, and a generator takes the midpoint of its fastest call in
10 s as the time of the commit. The first understates `cell_log` by the fastest round of the log.

A replica that waits for a core cannot see when its request arrived, so that wait appears in `network_in` or `cell_log`. The
kernel's scheduler statistics give it separately, as `core_wait`, from a baseline that is up to 100 ms older than the request.
