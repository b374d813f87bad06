package io.gridcast.cli;

import java.util.List;

/** Opens the data of release 0.4.0, commit ed36de5c. */
class ReleasedDataIT extends ReleasedDataChecks {
  ReleasedDataIT() {
    super("0.4.0", /* recordsExtension= */ false, new SpoolContent(15, List.of(109.71, 176.5)));
  }
}
