package io.gridcast.client;

import org.jspecify.annotations.Nullable;

/** The message expired before the group could apply it. It was not applied, and never will be. */
public final class ExpiredException extends GridcastException {
  private final @Nullable MessagePosition position;

  public ExpiredException(@Nullable MessagePosition position) {
    super(
        position == null
            ? "the message expired before it could be sent, and was not applied"
            : "the message had expired at logIndex="
                + position.logIndex()
                + ", and was not applied");
    this.position = position;
  }

  /** Returns where the group answered the message as expired, or null if it expired unsent. */
  public @Nullable MessagePosition getPosition() {
    return position;
  }
}
