package io.gridcast.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridcast.grid.message.PointId;
import io.gridcast.json.JsonFields;
import io.gridcast.json.JsonText;
import io.gridcast.json.SelectionParser;
import io.gridcast.json.Values;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Fields;
import org.jspecify.annotations.Nullable;

/** An authenticated request and its response. Its methods block. */
final class Exchange {
  static final int MAX_BODY_BYTES = 512 * 1024;
  static final String JSON_TYPE = "application/json";

  private final Request request;
  private final Response response;
  private final EndPoint endPoint;
  private final Map<String, String> pathParameters;
  private final Fields query;
  private final byte[] body;

  Exchange(Request request, Response response, Route route, Map<String, String> pathParameters) {
    this.request = request;
    this.response = response;
    this.pathParameters = pathParameters;
    endPoint = request.getConnectionMetaData().getConnection().getEndPoint();
    try {
      body = Content.Source.asInputStream(request).readNBytes(MAX_BODY_BYTES + 1);
    } catch (IOException e) {
      throw new Refusal(HttpStatus.BAD_REQUEST_400, "the body is truncated or malformed");
    }
    if (body.length > MAX_BODY_BYTES) {
      throw new Refusal(
          HttpStatus.PAYLOAD_TOO_LARGE_413, "the body exceeds maxBodyBytes=" + MAX_BODY_BYTES);
    }
    query = Request.extractQueryParameters(request);
    List<String> queryNames = List.of(route.queryNames());
    for (String name : query.getNames()) {
      if (!queryNames.contains(name)) {
        throw new IllegalArgumentException(
            "unknown query parameter "
                + Values.quoteText(name)
                + "; expected one of "
                + queryNames);
      }
    }
  }

  boolean hasPathParameter(String name) {
    return pathParameters.containsKey(name);
  }

  int getPathIndex(String name) {
    return SelectionParser.parseIndex(name, getPathText(name));
  }

  long getPathNumber(String name) {
    String text = getPathText(name);
    if (!text.matches("[1-9][0-9]{0,17}")) {
      throw new IllegalArgumentException(
          name + "=" + Values.quoteText(text) + " is not a positive integer");
    }
    return Long.parseLong(text);
  }

  int getSubstation() {
    return getPathIndex("substation");
  }

  PointId getPoint() {
    return Values.parsePoint(getPathText("point"));
  }

  /** Returns the points of the query's filter. */
  List<PointId> listQueryPoints() {
    return SelectionParser.parsePoints(
        listQueryValues("point"), getQueryFlag("exact_name"), "exact_name=true");
  }

  List<String> listQueryValues(String name) {
    return query.getValuesOrEmpty(name);
  }

  @Nullable String findQueryValue(String name) {
    return findOnlyValue(name, listQueryValues(name));
  }

  /** A parameter without a value is true. */
  boolean getQueryFlag(String name) {
    String value = findQueryValue(name);
    if (value != null && !value.matches("(?i)|true|false|0|1")) {
      throw new IllegalArgumentException(
          name + "=" + Values.quoteText(value) + " is not true or false");
    }
    return value != null && !value.matches("(?i)false|0");
  }

  @Nullable String findHeader(String name) {
    return findOnlyValue(name, request.getHeaders().getValuesList(name));
  }

  /** An empty body counts as an empty object. */
  JsonNode parseBody() {
    try {
      String text = StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(body)).toString();
      return text.isBlank()
          ? JsonText.createObject()
          : JsonFields.parseJson(text.startsWith("\uFEFF") ? text.substring(1) : text);
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException("the body is not UTF-8", e);
    }
  }

  /** Returns the body, which must be an object with no other keys than {@code keys}. */
  JsonNode parseObject(String... keys) {
    JsonNode json = parseBody();
    if (!json.isObject()) {
      throw JsonFields.createTypeError("body", json, "a JSON object");
    }
    JsonFields.checkKeys(json, keys);
    return json;
  }

  void sendJson(JsonNode json) throws IOException {
    sendJson(HttpStatus.OK_200, json);
  }

  void sendJson(int status, JsonNode json) throws IOException {
    response.setStatus(status);
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, JSON_TYPE);
    Content.Sink.write(response, true, encodeJson(json));
  }

  void setHeader(String name, String value) {
    response.getHeaders().put(name, value);
  }

  /** Fails the current write, or else the next one. Thread-safe. */
  void abortConnection() {
    endPoint.close();
  }

  /** Begins a response of unknown length. Each write to the result is sent at once. */
  OutputStream openBody(int status, String contentType) {
    response.setStatus(status);
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, contentType);
    return Content.Sink.asOutputStream(response);
  }

  static ByteBuffer encodeJson(JsonNode json) {
    return ByteBuffer.wrap((JsonText.formatJson(json) + "\n").getBytes(StandardCharsets.UTF_8));
  }

  /** In a path, unlike in a form, a plus sign is no space. */
  private String getPathText(String name) {
    return URLDecoder.decode(
        Objects.requireNonNull(pathParameters.get(name)).replace("+", "%2B"),
        StandardCharsets.UTF_8);
  }

  private static @Nullable String findOnlyValue(String name, List<String> values) {
    if (values.size() > 1) {
      throw new IllegalArgumentException(name + " is given " + values.size() + " times");
    }
    return values.isEmpty() ? null : values.get(0);
  }
}
