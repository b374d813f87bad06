package io.gridcast.bench.result;

/** How much evidence the checker judged, warm-up included. */
public record Coverage(
    long calls,
    long events,
    long pointsReadBack,
    long recordsLoaded,
    long recordsReadBack,
    long groupEvents) {
  public static final Coverage ZERO = new Coverage(0, 0, 0, 0, 0, 0);

  public Coverage add(Coverage other) {
    return new Coverage(
        calls + other.calls,
        events + other.events,
        pointsReadBack + other.pointsReadBack,
        recordsLoaded + other.recordsLoaded,
        recordsReadBack + other.recordsReadBack,
        groupEvents + other.groupEvents);
  }
}
