package io.gridcast.host;

import static io.gridcast.host.DiskScanPolicy.MAX_CHEAP_FILE_COUNT;
import static io.gridcast.host.DiskScanPolicy.MAX_UNMEASURED_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DiskScanPolicyTest {
  private static final long FREE_BYTES = 100 * MAX_UNMEASURED_BYTES;

  private final DiskScanPolicy policy = new DiskScanPolicy();

  @Test
  void scansFewFilesAtEachPoll() {
    policy.recordCompleteScan(MAX_CHEAP_FILE_COUNT, FREE_BYTES);
    assertThat(policy.needsCompleteScan(FREE_BYTES)).isTrue();
  }

  @Test
  void scansManyFilesOnceSpaceIsUsedOrScarce() {
    policy.recordCompleteScan(MAX_CHEAP_FILE_COUNT + 1, FREE_BYTES);
    assertThat(policy.needsCompleteScan(FREE_BYTES - MAX_UNMEASURED_BYTES + 1)).isFalse();
    assertThat(policy.needsCompleteScan(FREE_BYTES + MAX_UNMEASURED_BYTES)).isFalse();
    assertThat(policy.needsCompleteScan(FREE_BYTES)).isTrue();

    policy.recordCompleteScan(MAX_CHEAP_FILE_COUNT + 1, MAX_UNMEASURED_BYTES);
    assertThat(policy.needsCompleteScan(MAX_UNMEASURED_BYTES)).isTrue();
  }
}
