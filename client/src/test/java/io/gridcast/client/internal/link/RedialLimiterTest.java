package io.gridcast.client.internal.link;

import static io.gridcast.client.ScriptedGroup.MILLI;
import static io.gridcast.client.ScriptedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.protocol.crypto.Identity;
import io.gridcast.wormhole.api.VerificationKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RedialLimiterTest {
  private static final long SEED = 1;

  /** A cell of 300 groups is unreachable, and a host of another cell has returned. */
  @ParameterizedTest
  @ValueSource(ints = {1, 300})
  void unreachableHostsDoNotStarveReachableOne(int reachableLinkCount) {
    RedialLimiter limiter = new RedialLimiter(0);
    VerificationKey reachable = Identity.generate().getKey();
    List<VerificationKey> links =
        new ArrayList<>(Collections.nCopies(reachableLinkCount, reachable));
    for (int host = 0; host < 7; host++) {
      links.addAll(Collections.nCopies(600, Identity.generate().getKey()));
    }
    Random random = new Random(SEED);
    int openCount = 0;

    for (long nowNanos = 0; nowNanos < 20 * SECOND; nowNanos += 150 * MILLI) {
      Collections.shuffle(links, random);
      for (VerificationKey host : links) {
        if (limiter.tryStartDial(host, nowNanos) && host.equals(reachable)) {
          limiter.recordDial(host, true, 10 * MILLI, nowNanos);
          openCount++;
        }
      }
    }

    assertThat(openCount).as("seed=%d", SEED).isGreaterThanOrEqualTo(reachableLinkCount);
  }
}
