# A window on released operations keeps an avalanche out of the log

## The instrument

The emulated links forward whole TCP bursts, on a tick.
