package io.gridcast.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSortedMultiset;
import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.lang.ref.WeakReference;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.Security;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import kotlin.collections.CollectionsKt;
import kotlin.text.Regex;

/** Uses three libraries, and the kinds of calls that the released instrumenters replaced. */
public final class LibraryApplication implements StateMachine {
  private static final ThreadLocal<String> PREFIX = ThreadLocal.withInitial(() -> "bay");

  @SuppressWarnings("serial")
  private static final class SeededRandom extends Random {
    SeededRandom() {
      super(7);
    }
  }

  /** Reads the clock, which must be rejected. */
  @Override
  public byte[] applyUpdate(Message message, Transaction transaction) {
    LongSupplier clock = System::nanoTime;
    return new byte[] {(byte) clock.getAsLong()};
  }

  @Override
  public byte[] answerQuery(Message message, StateReader state) {
    String text = new String(message.payload(), UTF_8);
    try {
      return List.of(callLibraries(text), callJdk(text)).toString().getBytes(UTF_8);
    } catch (IOException | GeneralSecurityException | ClassNotFoundException e) {
      throw new IllegalStateException(e);
    }
  }

  private static List<Object> callLibraries(String text) throws IOException {
    List<String> words = Splitter.onPattern(",").splitToList(text);
    ObjectMapper mapper = new ObjectMapper();
    return List.of(
        mapper.readValue(mapper.writeValueAsBytes(Map.of("words", words)), Map.class),
        ImmutableSortedMultiset.copyOf(words),
        CollectionsKt.chunked(words, 2),
        new Regex("[a-c]").replace(text, "x"));
  }

  private static List<Object> callJdk(String text)
      throws IOException, GeneralSecurityException, ClassNotFoundException {
    Random random = new Random();
    random.setSeed(text.length());
    IntSupplier processorCount = Runtime.getRuntime()::availableProcessors;
    BiFunction<String, String, String[]> split =
        copyValue((BiFunction<String, String, String[]> & Serializable) String::split);
    return Arrays.asList(
        PREFIX.get().intern(),
        random.nextInt() + new SeededRandom().nextInt(),
        processorCount.getAsInt() > 0,
        Arrays.toString(split.apply(text, ",")),
        new TreeSet<>(Set.of(text, "y", "z")),
        new TreeMap<>(Map.copyOf(Map.of(1, text, 2, "z"))),
        Map.ofEntries(Map.entry(1, text.replaceFirst("a", "b").replaceAll("b", "c"))),
        Pattern.compile("a").asPredicate().and(Pattern.compile(".*").asMatchPredicate()).test(text),
        IntStream.range(0, 1).parallel().boxed().collect(Collectors.toUnmodifiableSet()),
        new WeakReference<>(text).get(),
        Security.getProvider("SUN").getName(),
        MessageDigest.getInstance("SHA-256", "SUN").digest(text.getBytes(UTF_8))[0],
        Arrays.deepToString(new long[text.indexOf(',')][2]));
  }

  @SuppressWarnings("unchecked")
  private static <T> T copyValue(T value) throws IOException, ClassNotFoundException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream output = new ObjectOutputStream(new GZIPOutputStream(bytes))) {
      output.writeObject(value);
    }
    return (T)
        new ObjectInputStream(new GZIPInputStream(new ByteArrayInputStream(bytes.toByteArray())))
            .readObject();
  }
}
