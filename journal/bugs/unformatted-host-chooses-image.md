# A host that was not formatted could choose the image of a new cell

**Found by** an independent tester (a model), from reading. Reproduced on simulated wormholes.

**How it showed.** Six hosts were formatted with `--image`, and the seventh started without a format, with the older image of its bundle. For 3 of its 7 positions, one of 5 seeds gave the cell that older image, which may lack an extension.

**Cause.** Every host proposes its configured image, and the first proposal in the log wins. Only `format` makes the operator name the image.

**Fix.** A host that has started without a cell log proposes its image only after one coordinator has served for a host timeout without a pin. No format changes.

**Tried and failed.** The coordinator put its own image into each first proposal. But the host without a log can be the first coordinator, and then always won.
`start` cannot refuse such a host, since it looks like a replacement. If it never proposed, a forced start from blank disks would have no image.

**Cost.** A forced start from blank disks launches its replicas 3 s later. Hosts that were formatted with different images still get whichever commits first.

**Tests.** `RolloutTest.newCellIgnoresTheImageOfAHostThatWasNotFormatted`, which failed before, and `forcedStartFromBlankDisksPinsTheConfiguredImage`.
