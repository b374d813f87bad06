package io.gridcast.grid.application;

import io.gridcast.api.ClientId;
import io.gridcast.api.DueTimer;
import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.Role;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.grid.extension.ExtensionManifest;
import io.gridcast.grid.extension.GridExtension;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.ConnectionAppend;
import io.gridcast.grid.message.GridFormat;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.KeyedCommand;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.protocol.DeferringStateMachine;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The grid application with an extension. The replica runs it as {@link DirectPart}, and a worker
 * as {@link VerifiedPart}. Both give a call the same effects, unless it reaches the extension's
 * code: the direct part then defers it to the other.
 */
public class ExtendedGridStateMachine implements DeferringStateMachine {
  private static final byte[] NO_BYTES = new byte[0];

  /** Has the manifest of this class's jar, and none of the extension's code. */
  public static final class DirectPart extends ExtendedGridStateMachine {
    public DirectPart() {
      super(ExtensionManifest.load(DirectPart.class.getClassLoader()), null);
    }
  }

  /** Has the extension of this class's jar. */
  public static final class VerifiedPart extends ExtendedGridStateMachine {
    public VerifiedPart() {
      this(ExtensionManifest.load(VerifiedPart.class.getClassLoader()));
    }

    private VerifiedPart(ExtensionManifest manifest) {
      super(manifest, manifest.createExtension(VerifiedPart.class.getClassLoader()));
    }
  }

  private final ExtensionManifest manifest;
  private final ExtensionHooks hooks;
  private final GridStateMachine grid;

  public ExtendedGridStateMachine(ExtensionManifest manifest, @Nullable GridExtension extension) {
    this.manifest = manifest;
    hooks = new ExtensionHooks(manifest, extension);
    grid = new GridStateMachine(hooks);
  }

  /** Returns the first key of the rows that only an extension causes. */
  public static byte[] getExtensionStartKey() {
    return new byte[] {(byte) Table.EXTENSION_VALUES.ordinal()};
  }

  /** Returns the first key after those rows. */
  public static byte[] getExtensionEndKey() {
    return new byte[] {(byte) (Table.EXTENSION_EVENTS.ordinal() + 1)};
  }

  @Override
  public byte[] applyUpdate(Message message, Transaction transaction) {
    if (isExtensionCall(message)) {
      ExtensionContext context = new ExtensionContext(hooks, message, transaction);
      byte[] result = hooks.requireExtension().applyUpdate(message, context);
      context.save();
      return result;
    }
    if (!isFromWatchedSubstation(message)) {
      return grid.applyUpdate(message, transaction);
    }
    List<byte[]> payloads = new ArrayList<>();
    byte[] result = grid.applyUpdate(message, new ObservedTransaction(transaction, payloads::add));
    GridUpdate<?> update = GridUpdate.decode(message.payload());
    boolean mayGrowState = !(update instanceof ConnectionAppend append) || append.mayGrowState();
    List<GridUpdate<?>> updates = decodeUpdates(payloads);
    if (!(update instanceof PointUpdate) || updates.isEmpty()) { // Otherwise it has been labelled.
      updates.add(update);
    }
    queueUpdates(updates, mayGrowState, message, transaction);
    return result;
  }

  /**
   * Records that a validation gave no answer, so that no later claim of its command, and no later
   * attempt with its idempotency key, gets one.
   */
  @Override
  public byte[] applyRejectedUpdate(Message message, String reason, Transaction transaction) {
    GridUpdate<?> update = GridUpdate.decode(message.payload());
    if (!(update instanceof CommandClaim
        || (update instanceof KeyedCommand keyed
            && hooks.validatesCommand(CommandBinder.bindCommand(keyed.command(), transaction))))) {
      throw new RejectedMessageException(reason);
    }
    return new GridStateMachine(hooks.withFailure(reason)).applyUpdate(message, transaction);
  }

  @Override
  public byte[] adjustDelayedEvent(@Nullable String topic, byte[] payload, long delayMicros) {
    return DelayedEvents.adjustPayload(topic, payload, delayMicros);
  }

  @Override
  public byte[] answerQuery(Message message, StateReader state) {
    return isExtensionCall(message)
        ? hooks
            .requireExtension()
            .answerQuery(message, new ExtensionView(message, state, hooks::toManifestCommand))
        : grid.answerQuery(message, state);
  }

  @Override
  public void applyTimer(DueTimer timer, Transaction transaction) {
    ClientId owner = timer.owner();
    if (owner == null) {
      return; // Another application has set it.
    }
    Message message =
        new Message(
            owner, timer.logIndex(), timer.timestampMicros(), timer.epochMicros(), NO_BYTES);
    if (ExtensionInbox.ownsTimer(timer)) {
      ExtensionInbox.applyTimer(timer, message, hooks, transaction);
    } else {
      List<byte[]> payloads = new ArrayList<>();
      grid.applyTimer(timer, new ObservedTransaction(transaction, payloads::add));
      queueUpdates(decodeUpdates(payloads), true, message, transaction);
    }
  }

  /** A substation cannot call the extension, and so cannot delay its group with such calls. */
  private static boolean isExtensionCall(Message message) {
    byte[] payload = message.payload();
    boolean isCall = payload.length == 0 || payload[0] != GridFormat.VERSION;
    if (isCall && message.sender().role() == Role.SUBSTATION) {
      throw new RejectedMessageException(
          message.sender()
              + " may not call the extension: use a console's bundle, as with `call --console 0`");
    }
    return isCall;
  }

  private boolean isFromWatchedSubstation(Message message) {
    ClientId sender = message.sender();
    return sender.role() == Role.SUBSTATION && manifest.watchesSubstation(sender.index());
  }

  private boolean watchesUpdate(int substation, PointUpdate update) {
    return manifest.watchesPoint(substation, update.point())
        || manifest.watchesPoint(substation, toManifestPoint(substation, update));
  }

  private PointId toManifestPoint(int substation, PointUpdate update) {
    return update.label() == null
        ? update.point()
        : hooks.toManifestPoint(substation, update.point(), update.label().name());
  }

  private static List<GridUpdate<?>> decodeUpdates(List<byte[]> payloads) {
    List<GridUpdate<?>> updates = new ArrayList<>();
    for (byte[] payload : payloads) {
      updates.add(GridUpdate.decode(payload));
    }
    return updates;
  }

  private void queueUpdates(
      List<GridUpdate<?>> updates, boolean mayGrowState, Message message, Transaction transaction) {
    int substation = message.sender().index();
    ExtensionInbox inbox = null;
    for (GridUpdate<?> update : updates) {
      if (!(update instanceof PointUpdate point && watchesUpdate(substation, point))) {
        continue;
      }
      if (!mayGrowState) {
        Alarms.raiseExtensionAlarm(transaction, substation, message, false);
        return;
      }
      if (inbox == null) {
        inbox = new ExtensionInbox(transaction, substation, message);
      }
      inbox.addEvent(
          ExtensionInbox.EventKind.UPDATE,
          point.withAttachment(NO_BYTES).withPoint(toManifestPoint(substation, point)));
    }
    if (inbox != null) {
      inbox.save();
    }
  }
}
