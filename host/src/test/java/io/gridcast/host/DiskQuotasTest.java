package io.gridcast.host;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.host.DiskQuotas.Quota;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class DiskQuotasTest {
  private static final ResourceLimits LIMITS = new ResourceLimits(12, 0, 60L << 30, 0);
  private static final long MAX_BYTES = LIMITS.getMaxDiskBytes();
  private static final long MAX_FILE_COUNT = LIMITS.getMaxFileCount();

  @Test
  void namesEachUserWithTooFewBytesOrFiles() {
    List<Quota> quotas =
        List.of(new Quota(0, 18L << 30, 0), new Quota(1, MAX_BYTES, 0), new Quota(2, 0, 5000));

    assertThatThrownBy(() -> DiskQuotas.checkQuotas(Path.of("state"), quotas, LIMITS))
        .hasMessageContainingAll("userIds=[0, 2]", "bhard=" + ((MAX_BYTES >> 30) + 1) + "g");
  }

  @Test
  void acceptsNoQuotaAndOneThatEqualsTheLimits() {
    List<Quota> quotas = List.of(new Quota(0, 0, 0), new Quota(1, MAX_BYTES, MAX_FILE_COUNT));

    assertThatCode(() -> DiskQuotas.checkQuotas(Path.of("state"), quotas, LIMITS))
        .doesNotThrowAnyException();
  }
}
