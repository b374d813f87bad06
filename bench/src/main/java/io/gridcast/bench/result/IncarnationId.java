package io.gridcast.bench.result;

/** One start of one slot of one shard. */
public record IncarnationId(int shard, int slot, long incarnation) {
  @Override
  public String toString() {
    return "shard " + shard + " slot " + slot + " incarnation " + incarnation;
  }
}
