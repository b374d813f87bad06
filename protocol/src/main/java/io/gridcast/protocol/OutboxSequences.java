package io.gridcast.protocol;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * The result of {@code READ_SEQUENCES}. Each number is encoded as its distance from the previous
 * one, which usually takes a byte.
 *
 * @param sequences in ascending order
 */
public record OutboxSequences(List<Long> sequences) implements Encodable {
  public static OutboxSequences readFrom(Decoder decoder) {
    List<Long> sequences = new ArrayList<>();
    long sequence = 0;
    for (long distance :
        Varint.readList(decoder, Acknowledgement.MAX_EVENTS, Varint::readCounter)) {
      sequence += distance;
      sequences.add(sequence);
    }
    return new OutboxSequences(sequences);
  }

  @Override
  public void writeTo(Encoder encoder) {
    Varint.write(encoder, sequences.size());
    long previous = 0;
    for (long sequence : sequences) {
      Varint.write(encoder, sequence - previous);
      previous = sequence;
    }
  }
}
