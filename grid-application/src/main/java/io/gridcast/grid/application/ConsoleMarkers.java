package io.gridcast.grid.application;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import java.util.Objects;
import java.util.function.ToLongFunction;

/**
 * The ids of the roster entries in which the administrator records facts about a console. Each is
 * the id of an administrator that has no bundle.
 */
public final class ConsoleMarkers {
  /**
   * Consoles with a lower index have ids of their own. For the others, each rotation has ids from a
   * hash of the console and the new generation.
   */
  public static final int CONSOLE_INDEX_LIMIT = 500_000_000;

  /** The administrator index of the first console's first marker. */
  public static final int FIRST_INDEX = 2_000_000;

  private static final int IDS_PER_CONSOLE = 4;
  private static final int FIRST_HASHED_INDEX = FIRST_INDEX + IDS_PER_CONSOLE * CONSOLE_INDEX_LIMIT;
  private static final int HASHED_PAIR_COUNT = (Integer.MAX_VALUE - FIRST_HASHED_INDEX) / 2;

  private ConsoleMarkers() {}

  /** Its {@code isProvisioned} says whether the console is read-only from its generation on. */
  public static ClientId getReadOnlyId(ClientId console) {
    int index = Objects.checkIndex(console.index(), CONSOLE_INDEX_LIMIT);
    return new ClientId(Role.ADMINISTRATOR, FIRST_INDEX + IDS_PER_CONSOLE * index);
  }

  /**
   * Its generation is one above the console's in this group before its consecutive rotations up to
   * {@code generation}, or one above its last revocation.
   */
  public static ClientId getRotationStartId(ClientId console, long generation) {
    return new ClientId(Role.ADMINISTRATOR, computeStartIndex(console, generation));
  }

  /** Has the generation of the rotation to {@code generation}, or of a later one. */
  public static ClientId getRotationEndId(ClientId console, long generation) {
    return new ClientId(Role.ADMINISTRATOR, computeStartIndex(console, generation) + 1);
  }

  /**
   * Its generation is above the console's last revocation. A revocation cannot name the hashed ids
   * of a concurrent rotation, so such a console takes the spare id of a lower one. If two consoles
   * share it, the start of a rotation only rises, which revives no command.
   */
  public static ClientId getRevocationId(ClientId console) {
    if (console.index() < CONSOLE_INDEX_LIMIT) {
      return getRotationStartId(console, 0);
    }
    int lowerIndex = Math.floorMod(mixBits(console.index()), CONSOLE_INDEX_LIMIT);
    return new ClientId(Role.ADMINISTRATOR, FIRST_INDEX + IDS_PER_CONSOLE * (lowerIndex + 1) - 1);
  }

  /**
   * Returns the generation of the start marker if a rotation of {@code console} has issued {@code
   * generation}, or else 0. The result exceeds the console's last revocation.
   */
  public static long findRotationStart(
      ClientId console, long generation, ToLongFunction<ClientId> getMarkerGeneration) {
    long start = getMarkerGeneration.applyAsLong(getRotationStartId(console, generation));
    if (start == 0) {
      return 0;
    }
    start = Math.max(start, getMarkerGeneration.applyAsLong(getRevocationId(console)));
    long end = getMarkerGeneration.applyAsLong(getRotationEndId(console, generation));
    // After a collision, a hashed id has the generation of another console's rotation.
    boolean isRotated =
        console.index() < CONSOLE_INDEX_LIMIT ? generation <= end : generation == end;
    return isRotated && start <= generation ? start : 0;
  }

  private static int computeStartIndex(ClientId console, long generation) {
    if (console.index() < CONSOLE_INDEX_LIMIT) {
      return getReadOnlyId(console).index() + 1;
    }
    long hash = mixBits(mixBits(console.index()) + generation);
    return FIRST_HASHED_INDEX + 2 * Math.floorMod(hash, HASHED_PAIR_COUNT);
  }

  /** Only the administrator selects the inputs, and an application may use no security provider. */
  private static long mixBits(long value) {
    long product = value * 0x9E3779B97F4A7C15L;
    return product ^ (product >>> 32);
  }
}
