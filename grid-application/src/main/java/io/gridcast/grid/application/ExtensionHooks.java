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
import java.util.List;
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

  @Override
  public List<PointId> listSelectedNames(int substation) {
    return manifest.listNames(substation);
  }

  /**
   * Returns a listed point as the manifest spells it, so that an import breaks no comparison in the
   * extension.
   */
  PointId toManifestPoint(int substation, PointId address, String name) {
    PointId named = new PointId(-1, name);
    return manifest.listNames(substation).contains(named) ? named : address;
  }

  Command toManifestCommand(Command command) {
    CommandBinding binding = command.binding();
    return binding == null
        ? command
        : command.withBinding(
            toManifestPoint(command.substation(), command.point(), binding.name()),
            command.type(),
            binding);
  }

  GridEvent.CommandIssued toManifestCommand(GridEvent.CommandIssued issued) {
    return new GridEvent.CommandIssued(
        issued.commandNumber(),
        issued.console(),
        issued.expiryMicros(),
        toManifestCommand(issued.command()));
  }

  private boolean selectsCommand(Command command) {
    return manifest.validatesPoint(command.substation(), command.point())
        || manifest.validatesPoint(command.substation(), toManifestCommand(command).point());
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
          toManifestCommand(command.withAttachment(new byte[0])),
          console,
          new ExtensionView(message, state, this::toManifestCommand));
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
      inbox.addEvent(
          ExtensionInbox.EventKind.RESULT,
          new GridEvent.CommandCompleted(
              toManifestCommand(completed.issued()), completed.result()));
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
