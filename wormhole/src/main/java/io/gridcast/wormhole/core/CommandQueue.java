package io.gridcast.wormhole.core;

import io.gridcast.base.Encoder;
import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.log.ChannelBudget;
import io.gridcast.wormhole.log.ChannelBudget.Share;
import io.gridcast.wormhole.log.LogRecord;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.ObjIntConsumer;

/** The coordinator's commands that wait for a record. Membership gets its space first. */
final class CommandQueue {
  private static final int FOLLOWER_COUNT = Thresholds.SLOT_COUNT - 1;

  /** Hosts and the scheduler repeat a command that is dropped at this limit. */
  private static final int MAX_COMMANDS = 16 * CoreSettings.MAX_SHARDS;

  private final ChannelBudget budget;
  private final ObjIntConsumer<Command> onCharged;
  private final Set<Command> membership = new LinkedHashSet<>();

  private final Deque<Command> batches = new ArrayDeque<>();

  CommandQueue(ChannelBudget budget, ObjIntConsumer<Command> onCharged) {
    this.budget = budget;
    this.onCharged = onCharged;
  }

  /** Returns false if the queue is full. */
  boolean addCommand(Command command) {
    Collection<Command> commands = command instanceof Command.Batch ? batches : membership;
    if (commands.size() >= MAX_COMMANDS) {
      return false;
    }
    commands.add(command);
    return true;
  }

  boolean hasPayload() {
    return (!membership.isEmpty() && budget.isAvailable(Share.MEMBERSHIP))
        || (!batches.isEmpty() && budget.isAvailable(Share.VOTES));
  }

  /** The batches come first in the record, since a view or a checkpoint would void them. */
  byte[] takePayload() {
    Encoder suffix = new Encoder(32);
    int size = moveCommands(membership, Share.MEMBERSHIP, suffix, 0);
    Encoder payload = new Encoder(128);
    moveCommands(batches, Share.VOTES, payload, size);
    return payload.putFixedBytes(suffix.toBytes()).toBytes();
  }

  /** Returns the payload's new size. The first command also pays for the round's frames. */
  private int moveCommands(
      Collection<Command> commands, Share share, Encoder payload, int initialSize) {
    int size = initialSize;
    Iterator<Command> iterator = commands.iterator();
    while (iterator.hasNext() && budget.isAvailable(share)) {
      Command command = iterator.next();
      byte[] bytes = command.encode();
      if (size + bytes.length > LogRecord.MAX_PAYLOAD_BYTES) {
        break;
      }
      iterator.remove();
      payload.putFixedBytes(bytes);
      budget.chargeBytes(
          share,
          FOLLOWER_COUNT
              * (bytes.length + (size == 0 ? 2 * ChannelBudget.FRAME_OVERHEAD_BYTES : 0)));
      onCharged.accept(command, FOLLOWER_COUNT * bytes.length);
      size += bytes.length;
    }
    return size;
  }
}
