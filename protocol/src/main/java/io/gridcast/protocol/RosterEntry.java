package io.gridcast.protocol;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a group knows of one client's credentials. A client's entries are totally ordered and the
 * greatest counts, so they can be applied in any order and any number of times.
 *
 * @param generation credentials of lower generations are revoked
 * @param isProvisioned whether a credential of {@code generation} was issued
 */
public record RosterEntry(ClientId client, long generation, boolean isProvisioned) {
  /** The last entry of a complete roster. A group without it takes no client for unknown. */
  public static final RosterEntry AUTHORITY =
      new RosterEntry(new ClientId(Role.ADMINISTRATOR, Integer.MAX_VALUE), 0, true);

  /** Reads the payload of a {@code REVOKE} or {@code PROVISION} operation. */
  public static RosterEntry readFrom(Decoder decoder, Operation.Kind kind) {
    if (kind != Operation.Kind.REVOKE && kind != Operation.Kind.PROVISION) {
      throw new MalformedDataException("operation kind=" + kind + " is no roster entry");
    }
    return new RosterEntry(
        ClientIds.read(decoder), decoder.getCounter(), kind == Operation.Kind.PROVISION);
  }

  public Operation toOperation() {
    return new Operation(
        isProvisioned ? Operation.Kind.PROVISION : Operation.Kind.REVOKE,
        ClientIds.write(new Encoder(16), client).putLong(generation).toBytes());
  }

  /** Returns whether this is greater than {@code other}, the same client's entry if it has one. */
  public boolean supersedes(@Nullable RosterEntry other) {
    return other == null
        || generation > other.generation
        || (generation == other.generation && isProvisioned && !other.isProvisioned);
  }

  /** Puts this entry into {@code roster} unless that has the same or a greater one. */
  public void mergeInto(Map<ClientId, RosterEntry> roster) {
    if (supersedes(roster.get(client))) {
      roster.put(client, this);
    }
  }
}
