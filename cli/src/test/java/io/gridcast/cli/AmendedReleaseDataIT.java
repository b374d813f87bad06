package io.gridcast.cli;

import java.util.List;

/** Opens the data of commit 165f9e50, which has revised rules and signed backups. */
class AmendedReleaseDataIT extends ReleasedDataChecks {
  AmendedReleaseDataIT() {
    super("165f9e50", /* recordsExtension= */ true, new SpoolContent(16, List.of(110.18, 177.0)));
  }
}
