package io.gridcast.client;

/** The client is closed. The message was not sent. */
public final class ClientClosedException extends GridcastException {
  public ClientClosedException() {
    super("the client is closed");
  }
}
