package io.gridcast.client.internal.request;

import io.gridcast.client.ExpiredException;
import io.gridcast.client.GridcastException;
import io.gridcast.client.OutcomeUnknownException;
import io.gridcast.client.RejectedException;
import io.gridcast.client.Result;
import io.gridcast.client.SendOptions;
import io.gridcast.client.internal.Operations;
import io.gridcast.protocol.StreamId;
import java.util.function.Consumer;

/**
 * Holds a message back until an ordered read has committed. Its basis is of a branch that this
 * client does not know, since that is withdrawn or since another client learned of it first. After
 * the read, the branch table is at least as recent as the basis.
 */
public final class BasisRead implements ResultListener {
  private final PendingMessage message;
  private final Consumer<PendingMessage> submitter;

  private BasisRead(PendingMessage message, Consumer<PendingMessage> submitter) {
    this.message = message;
    this.submitter = submitter;
  }

  /** {@code message} must be queued. */
  public static void holdMessage(PendingMessage message, Consumer<PendingMessage> submitter) {
    message.isPlaceholder = true;
    new BasisRead(message, submitter).submitRead();
  }

  @Override
  public void onResult(Result result) {
    message.isPlaceholder = false;
  }

  /** Any other failure, and the read's deadlines, end the message too. */
  @Override
  public void onFailure(GridcastException failure) {
    if (failure instanceof RejectedException) { // A rejection has a log entry too.
      message.isPlaceholder = false;
    } else if (!message.isCompleted
        && (failure instanceof ExpiredException || failure instanceof OutcomeUnknownException)) {
      submitRead();
    }
  }

  private void submitRead() {
    SendOptions options = message.options;
    PendingMessage read =
        new PendingMessage(
            Operations.createLocate(StreamId.OUTBOX),
            new SendOptions(options.expiry(), options.timeout(), options.urgent()),
            message.submittedAtNanos,
            this);
    read.isUnordered = true;
    submitter.accept(read);
  }
}
