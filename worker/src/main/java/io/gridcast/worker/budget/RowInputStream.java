package io.gridcast.worker.budget;

import io.gridcast.replica.budget.UnseededRandom;
import java.io.IOException;
import java.io.InputStream;
import java.io.ObjectInputStream;
import java.io.ObjectStreamClass;
import java.util.Arrays;

/**
 * Replaces an application's {@link ObjectInputStream}, and identifies {@link UnseededRandom} by its
 * name and fields, whatever its {@code serialVersionUID}. An upgrade cannot convert that number,
 * since the application may have compressed or signed the row.
 */
public class RowInputStream extends ObjectInputStream {
  public RowInputStream(InputStream input) throws IOException {
    super(input);
  }

  protected RowInputStream() throws IOException {}

  @Override
  protected ObjectStreamClass readClassDescriptor() throws IOException, ClassNotFoundException {
    ObjectStreamClass stored = super.readClassDescriptor();
    if (!stored.getName().equals(UnseededRandom.class.getName())) {
      return stored;
    }
    ObjectStreamClass local = ObjectStreamClass.lookup(UnseededRandom.class);
    boolean hasSameFields =
        Arrays.toString(stored.getFields()).equals(Arrays.toString(local.getFields()));
    return hasSameFields ? local : stored;
  }
}
