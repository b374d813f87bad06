package io.gridcast.grid.application;

import io.gridcast.api.StateReader;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import org.jspecify.annotations.Nullable;

/**
 * A stored point. One with neither readings nor a copy encodes as its {@code state} alone.
 *
 * @param state has the publisher's own quality; {@link #getState} adds the group's
 * @param isTypeConfirmed see {@link PointMapper}; it concerns the newest connection
 * @param copy set if a program has published a listed point
 */
record PointRow(
    PointState state,
    Source source,
    boolean isTypeConfirmed,
    ReadingHistory history,
    @Nullable DefinitionCopy copy) {
  /** Where {@code state} is from. The ordinal is the stored code. */
  enum Source {
    /** A {@link PointUpdate}. */
    PUBLISHER,
    /** The newest connection. The group stream has the value as not topical. */
    UNVERIFIED_READING,
    /** The newest connection, on which the value cannot have been a replay. */
    VERIFIED_READING
  }

  private static final int EXPECTED_GATEWAY_ROW_BYTES = 160;

  PointRow(PointState state, Source source, boolean isTypeConfirmed, ReadingHistory history) {
    this(state, source, isTypeConfirmed, history, null);
  }

  /** A program's value keeps the readings of {@code previous}. */
  static PointRow createPublished(
      PointState state, @Nullable PointRow previous, @Nullable DefinitionCopy copy) {
    return new PointRow(
        state,
        Source.PUBLISHER,
        false,
        previous == null ? ReadingHistory.EMPTY : previous.history,
        copy);
  }

  static PointRow decode(byte[] bytes) {
    Decoder decoder = new Decoder(bytes);
    PointState state = PointState.readFrom(decoder);
    if (decoder.getRemaining() == 0) {
      return new PointRow(state, Source.PUBLISHER, false, ReadingHistory.EMPTY);
    }
    return new PointRow(
        state,
        decoder.getEnum(Source.values()),
        decoder.getBoolean(),
        ReadingHistory.readFrom(decoder),
        decoder.getRemaining() == 0 ? null : DefinitionCopy.readFrom(decoder));
  }

  static @Nullable PointRow readRow(StateReader reader, byte[] key) {
    byte[] stored = reader.get(key);
    return stored == null ? null : decode(stored);
  }

  static @Nullable PointRow readRow(StateReader reader, int substation, PointId point) {
    return readRow(reader, Table.POINTS.createKey(substation, point));
  }

  /** Returns the state that {@code update} gives a point whose row is {@code previous}. */
  static PointState createState(
      @Nullable PointRow previous, PointUpdate update, long timestampMicros) {
    return new PointState(
        update.point(),
        update.value(),
        update.quality(),
        update.sourceTimeMicros(),
        timestampMicros,
        previous == null ? 1 : previous.state.version() + 1,
        update.type());
  }

  byte[] encode() {
    if (history.readings().isEmpty() && copy == null) {
      return state.encode();
    }
    Encoder encoder = new Encoder(EXPECTED_GATEWAY_ROW_BYTES).put(state).putEnum(source);
    encoder.putBoolean(isTypeConfirmed).put(history);
    return (copy == null ? encoder : encoder.put(copy)).toBytes();
  }

  PointRow withSource(Source newSource) {
    return new PointRow(state, newSource, isTypeConfirmed, history);
  }

  /** A gateway's reading can raise an alarm, so the copy no longer proves that there is none. */
  PointRow withHistory(ReadingHistory newHistory) {
    return new PointRow(
        state,
        source,
        isTypeConfirmed,
        newHistory,
        copy == null ? null : copy.withFlags(copy.isPublishedByName(), false));
  }

  /** Returns whether it is verified, with no disconnection or data loss before {@code next}. */
  boolean isVerifiedBefore(Observation next) {
    return source == Source.VERIFIED_READING
        && history.getNewestConnectionId() == next.connectionId()
        && history.getNewestReading().dataLossCount() == next.dataLossCount();
  }

  /** Returns whether its last reading had an older time tag, and differs from {@code state}. */
  boolean hasUnstoredReading() {
    if (source != Source.UNVERIFIED_READING || history.readings().isEmpty()) {
      return false;
    }
    // In a row from an upgrade, only the state has this flag.
    Quality.Flag ignored = Quality.Flag.NOT_TOPICAL;
    Reading last = history.getNewestReading();
    return last.value() != state.value()
        || !last.quality()
            .withFlag(ignored)
            .equals(state.quality().withFlag(ignored).withoutFlag(Quality.Flag.AMBIGUOUS_TIME));
  }

  boolean differsFrom(Reading reading) {
    return reading.differsFrom(new Reading(0, 0, state.value(), state.quality(), state.type()));
  }

  /** Returns the update that tells the group stream's followers that the value is not topical. */
  PointUpdate createNotTopicalUpdate() {
    return new PointUpdate(state.point(), state.value())
        .withQuality(state.quality().withFlag(Quality.Flag.NOT_TOPICAL))
        .withSourceTime(state.sourceTimeMicros())
        .withType(state.type());
  }

  /** Returns the listed name by which a value at an address was published, or an empty string. */
  String getPublishedName() {
    return copy != null && copy.isPublishedByName() ? copy.decodeDefinition().name() : "";
  }

  ConditionCheck.Order getOrder() {
    return source == Source.UNVERIFIED_READING
        ? ConditionCheck.Order.UNCERTAIN
        : ConditionCheck.Order.NEWEST;
  }

  boolean isCoveredBy(GatewayLease lease) {
    return source == Source.VERIFIED_READING && lease.coversReading(history.getNewestReading());
  }

  boolean isTypeConfirmedOn(long connectionId) {
    return isTypeConfirmed && history.getNewestConnectionId() == connectionId;
  }

  /** Returns what a read shows. A killed gateway cannot mark its points, so the lease decides. */
  PointState getState(GatewayLease lease) {
    return source == Source.PUBLISHER || (isCoveredBy(lease) && lease.getTopicalMicros() > 0)
        ? state
        : state.withQuality(state.quality().withFlag(Quality.Flag.NOT_TOPICAL));
  }
}
