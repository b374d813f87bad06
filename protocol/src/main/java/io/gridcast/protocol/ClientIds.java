package io.gridcast.protocol;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;

/** The encoding of a {@link ClientId}. */
public final class ClientIds {
  static final int BYTES = 1 + Integer.BYTES;

  private static final Role[] ROLES = Role.values();

  private ClientIds() {}

  public static Encoder write(Encoder encoder, ClientId client) {
    return encoder.putEnum(client.role()).putInt(client.index());
  }

  public static ClientId read(Decoder decoder) {
    return new ClientId(
        decoder.getEnum(ROLES), decoder.getBoundedInt("clientIndex", Integer.MAX_VALUE));
  }
}
