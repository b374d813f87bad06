package io.gridcast.client;

import io.gridcast.protocol.Credential;

/** The client's credential is revoked. The message was not applied, and no later one will be. */
public final class RevokedException extends GridcastException {
  public RevokedException(Credential credential) {
    super(
        "the credential of "
            + credential.client()
            + " with generation="
            + credential.generation()
            + " is revoked in group="
            + credential.group());
  }
}
