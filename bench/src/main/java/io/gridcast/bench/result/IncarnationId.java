package io.gridcast.bench.result;

/** One start of one slot of one group. */
public record IncarnationId(int group, int slot, long incarnation) {
  @Override
  public String toString() {
    return "group " + group + " slot " + slot + " incarnation " + incarnation;
  }
}
