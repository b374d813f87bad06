package io.gridcast.grid.application;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.DeferredCallException;
import io.gridcast.grid.extension.ExtensionManifest;
import io.gridcast.grid.extension.GridExtension;
import io.gridcast.grid.extension.GridView;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandBinding;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.PointId;
import org.jspecify.annotations.Nullable;

/** Has the extension validate the commands that its manifest selects, and queues their results. */
final class ExtensionHooks implements CommandHooks {
  private final ExtensionManifest manifest;
  private final @Nullable GridExtension extension;

  /** {@code extension} is null in the replica, which must not run it. */
  ExtensionHooks(ExtensionManifest manifest, @Nullable GridExtension extension) {
    this.manifest = manifest;
    this.extension = extension;
  }

  /** Returns hooks that refuse each validated command, since its validation has failed. */
  ExtensionHooks withFailure(String reason) {
    GridExtension failedExtension =
        new GridExtension() {
          @Override
          public void validateCommand(Command command, int console, GridView grid) {
            throw new RejectedMessageException("its validation failed: " + reason);
          }
        };
    return new ExtensionHooks(manifest, failedExtension);
  }

  @Override
  public String getName() {
    return manifest.getName();
  }

  /** Ends the call if it runs in the replica, so that a worker makes it. */
  GridExtension requireExtension() {
    if (extension == null) {
      throw new DeferredCallException();
    }
    return extension;
  }

  @Override
  public boolean validatesCommand(Command command) {
    return command.action() != Command.Action.CANCEL && selectsCommand(command);
  }

  private boolean selectsCommand(Command command) {
    CommandBinding binding = command.binding();
    return manifest.validatesPoint(command.substation(), command.point())
        || (binding != null
            && manifest.validatesPoint(command.substation(), new PointId(-1, binding.name())));
  }

  @Override
  public String findRefusal(int console, Command command, Message message, StateReader state) {
    if (!validatesCommand(command)) {
      return "";
    }
    GridExtension validator = requireExtension();
    try {
      // The group stores no attachment, and both checks of a command must see the same.
      validator.validateCommand(
          command.withAttachment(new byte[0]), console, new ExtensionView(message, state));
      return "";
    } catch (RejectedMessageException e) {
      return formatRefusal(String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      return formatRefusal("its validation threw " + e.getClass().getName());
    }
  }

  @Override
  public void onResult(
      GridEvent.CommandCompleted completed, Message message, Transaction transaction) {
    Command command = completed.issued().command();
    if (completed.issued().isFromExtension() || selectsCommand(command)) {
      ExtensionInbox inbox = new ExtensionInbox(transaction, command.substation(), message);
      inbox.addEvent(ExtensionInbox.EventKind.RESULT, completed);
      inbox.save();
    }
  }

  /** Returns text that is valid as the detail of a result. */
  private String formatRefusal(String reason) {
    String text = "refused by extension " + getName() + ": " + reason;
    byte[] bytes = text.getBytes(UTF_8); // This replaces an unpaired surrogate.
    int length = Math.min(bytes.length, CommandResult.MAX_DETAIL_BYTES);
    while (length < bytes.length && (bytes[length] & 0xc0) == 0x80) {
      length--; // The cut would be within a character.
    }
    return new String(bytes, 0, length, UTF_8).replaceAll("[\\x00-\\x1f\\x7f-\\x9f]", " ");
  }
}
