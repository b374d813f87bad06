package io.gridcast.replica.delivery;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import java.util.Arrays;

/**
 * The limits in force, as replicated state. Each joiner declares its host's in the view that names
 * it, and they take effect once a quorum of slots has declared the same. No replica applies its own
 * configuration, which differs between hosts while they restart with a changed inventory.
 */
final class AgreedLimits implements Encodable {
  private final long[] incarnations = new long[Thresholds.SLOT_COUNT];
  private final long[] declaredBits = new long[Thresholds.SLOT_COUNT];
  private GroupLimits limits;

  AgreedLimits(GroupLimits initialLimits) {
    limits = initialLimits;
  }

  GroupLimits getLimits() {
    return limits;
  }

  void applyView(LogEntry.ViewCommitted change) {
    long bits = change.joinerSettings();
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      Member member =
          (change.view().hasSuccessor(slot) ? change.view().successors() : change.view().slots())
              .get(slot);
      if (member.state() == Member.State.JOINING && member.incarnation() != incarnations[slot]) {
        incarnations[slot] = member.incarnation();
        declaredBits[slot] = bits;
      }
    }
    if (bits != 0
        && Arrays.stream(declaredBits).filter(other -> other == bits).count()
            >= Thresholds.QUORUM) {
      limits = GroupLimits.fromBits(bits);
    }
  }

  void restoreFrom(Decoder decoder) {
    limits = GroupLimits.fromBits(decoder.getLong());
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      incarnations[slot] = decoder.getLong();
      declaredBits[slot] = decoder.getLong();
    }
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putLong(limits.toBits());
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      encoder.putLong(incarnations[slot]).putLong(declaredBits[slot]);
    }
  }
}
