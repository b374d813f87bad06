package io.gridcast.grid.application;

import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.grid.extension.GridContext;
import io.gridcast.grid.message.AlarmCondition;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An extension's changes in one call. {@link #save} completes them. */
final class ExtensionContext extends ExtensionView implements GridContext {
  private final ExtensionHooks hooks;
  private final Message message;
  private final Transaction transaction;
  private final TreeMap<Integer, ExtensionInbox> inboxes = new TreeMap<>();

  ExtensionContext(ExtensionHooks hooks, Message message, Transaction transaction) {
    super(message, transaction, hooks::toManifestCommand);
    this.hooks = hooks;
    this.message = message;
    this.transaction = transaction;
    transaction.markEssential(); // All that it can add is bounded.
  }

  @Override
  public Command.Receipt sendCommand(Command command) {
    Command named = command.withOperator(hooks.getName());
    int console = GridEvent.CommandIssued.EXTENSION_CONSOLE;
    GridEvent.CommandIssued issued =
        Commands.applyCommand(console, message, named, hooks, transaction);
    transaction.appendStreamUpdate(issued.command().encode());
    return new Command.Receipt(
        issued.commandNumber(),
        issued.expiryMicros(),
        hooks.toManifestCommand(issued).computeChecksum());
  }

  @Override
  public void raiseAlarm(int substation, String name, double value, int priority) {
    changeAlarm(substation, name, value, new AlarmRow.Verdict(AlarmCondition.ABNORMAL, priority));
  }

  @Override
  public void clearAlarm(int substation, String name, double value) {
    changeAlarm(substation, name, value, null);
  }

  @Override
  public void writeValue(String key, byte[] value) {
    byte[] rowKey = createValueKey(key);
    updateUsage(rowKey, rowKey.length + value.length);
    transaction.put(rowKey, value);
  }

  @Override
  public void deleteValue(String key) {
    byte[] rowKey = createValueKey(key);
    updateUsage(rowKey, 0);
    transaction.delete(rowKey);
  }

  @Override
  public void setTimer(int substation, String name, long dueMicros) {
    requireSubstation(substation);
    // A past time would let a repeating timer stay ahead of the others.
    getInbox(substation).getTimers().setTimer(name, Math.max(dueMicros, getTimeMicros()));
  }

  @Override
  public void cancelTimer(int substation, String name) {
    getInbox(substation).getTimers().cancelTimer(name);
  }

  ExtensionInbox getInbox(int substation) {
    return inboxes.computeIfAbsent(
        substation, unused -> new ExtensionInbox(transaction, substation, message));
  }

  void save() {
    inboxes.forEach((substation, inbox) -> inbox.save());
  }

  private void changeAlarm(
      int substation, String name, double value, AlarmRow.@Nullable Verdict verdict) {
    requireSubstation(substation);
    PointId point = new PointId(-1, PointDefinition.EXTENSION_PREFIX + name);
    if (AlarmRow.isReservedPoint(point)) {
      throw new IllegalArgumentException("name=" + name + " is reserved for the group's alarm");
    }
    Alarms alarms = new Alarms(transaction, substation, message, true);
    alarms.changeExtensionAlarm(new PointUpdate(point, value).withAlarm(true), verdict);
    alarms.saveAccount();
  }

  private void updateUsage(byte[] rowKey, long rowBytes) {
    byte[] usageKey = {rowKey[0]}; // No key of the extension is empty.
    byte[] usage = transaction.get(usageKey);
    byte[] previous = transaction.get(rowKey);
    long stateBytes =
        (usage == null ? 0 : new Decoder(usage).getLong())
            + rowBytes
            - (previous == null ? 0 : rowKey.length + previous.length);
    if (stateBytes > MAX_STATE_BYTES) {
      throw new RejectedMessageException(
          "the extension's stateBytes=" + stateBytes + " exceeds its quota of " + MAX_STATE_BYTES);
    }
    transaction.put(usageKey, new Encoder(Long.BYTES).putLong(stateBytes).toBytes());
  }
}
