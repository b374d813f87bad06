package io.gridcast.replica.budget;

import java.io.IOException;
import java.io.InputStream;
import java.io.ObjectInputFilter;
import java.io.ObjectInputStream;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Replaces {@link ObjectInputStream}, and charges for the arrays that a stream announces and the
 * collections that it makes the JDK hash. Each instance of an application has its own copy of this
 * class, as of {@link Probes}.
 */
public class MeteredObjectInput extends ObjectInputStream {
  private static final CallBudget BUDGET =
      (CallBudget) ((Supplier<?>) MeteredObjectInput.class.getClassLoader()).get();

  private static final int OBJECT_STEPS = 100;

  /** Shorter arrays are free, since the size of a hash table differs between JDK versions. */
  private static final int MAX_FREE_ARRAY_LENGTH = 4096;

  /**
   * The filter does not learn the target of a back reference, which the JDK may hash. Most are
   * class descriptors, so each costs only this fraction of the largest collection.
   */
  private static final int REFERENCE_DIVISOR = 16;

  private @Nullable ObjectInputFilter ownFilter;
  private int largestContentSteps;

  @SuppressWarnings("this-escape")
  public MeteredObjectInput(InputStream input) throws IOException {
    super(input);
    ownFilter = getObjectInputFilter();
    setObjectInputFilter(this::checkInput);
    enableResolveObject(true);
  }

  /** For a subclass that reads the stream itself. */
  protected MeteredObjectInput() throws IOException {}

  /** Replaces {@code setObjectInputFilter}, which a stream accepts only once. */
  public static void setOwnFilter(ObjectInputStream stream, ObjectInputFilter filter) {
    if (stream instanceof MeteredObjectInput metered) {
      metered.ownFilter = filter;
    } else {
      stream.setObjectInputFilter(filter);
    }
  }

  @Override
  protected Object resolveObject(Object value) throws IOException {
    BUDGET.chargeSteps(OBJECT_STEPS);
    if (ValueSizes.isContainer(value)) {
      int earlierSteps = BUDGET.getUsedSteps();
      ValueSizes.chargeContent(value, BUDGET, 0);
      largestContentSteps = Math.max(largestContentSteps, BUDGET.getUsedSteps() - earlierSteps);
    }
    return value;
  }

  private ObjectInputFilter.Status checkInput(ObjectInputFilter.FilterInfo input) {
    Class<?> type = input.serialClass();
    if (input.depth() > ValueSizes.MAX_NESTING_DEPTH) {
      throw BUDGET.rejectCall(
          "a serialized object exceeds nestingDepth=" + ValueSizes.MAX_NESTING_DEPTH);
    } else if (type == null) {
      BUDGET.chargeSteps(largestContentSteps / REFERENCE_DIVISOR);
    } else if (input.arrayLength() > MAX_FREE_ARRAY_LENGTH) {
      BUDGET.chargeBytes(input.arrayLength() * (type == byte[].class ? 1 : Long.BYTES));
    }
    return ownFilter == null ? ObjectInputFilter.Status.UNDECIDED : ownFilter.checkInput(input);
  }
}
