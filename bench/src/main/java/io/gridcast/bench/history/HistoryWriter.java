package io.gridcast.bench.history;

import com.fasterxml.jackson.core.JsonEncoding;
import com.fasterxml.jackson.core.JsonGenerator;
import io.gridcast.bench.result.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;

/** Writes history.jsonl: a header, then for each group its calls and its received events. */
public final class HistoryWriter implements AutoCloseable {
  private final JsonGenerator json;

  public HistoryWriter(Path file, long originEpochMicros) throws IOException {
    json =
        Json.MAPPER.createGenerator(file.toFile(), JsonEncoding.UTF8).setRootValueSeparator(null);
    startLine("header");
    json.writeNumberField("version", Json.FORMAT_VERSION);
    json.writeNumberField("origin_epoch_us", originEpochMicros);
    endLine();
  }

  public void writeGroup(GroupHistory history) throws IOException {
    for (Call call : history.calls()) {
      writeCall(call);
    }
    for (Delivery delivery : history.deliveries()) {
      writeDelivery(delivery);
    }
  }

  @Override
  public void close() throws IOException {
    json.close();
  }

  private void writeCall(Call call) throws IOException {
    Invocation invocation = call.invocation();
    startLine("call");
    json.writeNumberField("group", call.group());
    json.writeNumberField("id", invocation.id());
    json.writeStringField("client", invocation.client().toString());
    writeEnumField("kind", invocation.kind());
    json.writeNumberField("substation", invocation.substation());
    json.writeNumberField("key", invocation.key());
    json.writeNumberField("bytes", invocation.byteCount());
    json.writeNumberField("checksum", Integer.toUnsignedLong(invocation.checksum()));
    json.writeNumberField("scheduled_us", invocation.scheduledMicros());
    json.writeNumberField("sent_us", invocation.sentMicros());
    json.writeNumberField("answered_us", call.answeredMicros());
    writeEnumField("status", call.status());
    json.writeNumberField("log_index", call.logIndex());
    json.writeNumberField("timestamp_us", call.timestampMicros());
    json.writeStringField(call.isApplied() ? "result" : "error", call.formatResult());
    endLine();
  }

  private void writeDelivery(Delivery delivery) throws IOException {
    startLine("event");
    json.writeNumberField("group", delivery.group());
    json.writeStringField("client", delivery.receiver().toString());
    writeEnumField("stream", delivery.stream());
    json.writeNumberField("sequence", delivery.sequence());
    json.writeNumberField("received_us", delivery.receivedMicros());
    writeEnumField("status", delivery.status());
    if (delivery.status() == Delivery.Status.GAP) {
      json.writeNumberField("next_sequence", delivery.nextSequence());
    } else {
      EventContent content = delivery.content();
      writeEnumField("kind", content.kind());
      json.writeNumberField("substation", content.substation());
      json.writeNumberField("number", content.number());
      json.writeNumberField("log_index", content.logIndex());
      json.writeNumberField("timestamp_us", delivery.timestampMicros());
      json.writeNumberField("checksum", Integer.toUnsignedLong(content.checksum()));
    }
    endLine();
  }

  private void writeEnumField(String name, Enum<?> value) throws IOException {
    json.writeStringField(name, value.name().toLowerCase(Locale.ROOT));
  }

  private void startLine(String type) throws IOException {
    json.writeStartObject();
    json.writeStringField("type", type);
  }

  private void endLine() throws IOException {
    json.writeEndObject();
    json.writeRaw('\n');
  }
}
