package io.gridcast.grid.application;

/** The key range of a substation's tags, for tools that read a group's rows offline. */
public final class TagKeys {
  private TagKeys() {}

  public static byte[] getStartKey(int substation) {
    return Table.TAGS.createKey(substation);
  }

  /** Keys compare unsigned, so the increment is also correct for {@code Integer.MAX_VALUE}. */
  public static byte[] getEndKey(int substation) {
    return Table.TAGS.createKey(substation + 1);
  }
}
