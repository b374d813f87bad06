package io.gridcast.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OpenApiTest {
  @Test
  void describesExactlyTheRoutesAndTheirQueryParameters() throws IOException {
    JsonNode description;
    try (InputStream input = HttpService.class.getResourceAsStream("openapi.json")) {
      description = new ObjectMapper().readTree(input);
    }
    List<String> operations = new ArrayList<>();
    for (Map.Entry<String, JsonNode> path : description.get("paths").properties()) {
      for (Map.Entry<String, JsonNode> method : path.getValue().properties()) {
        List<String> queryNames =
            method.getValue().path("parameters").findValuesAsText("$ref").stream()
                .map(reference -> description.at(reference.substring(1)))
                .filter(parameter -> parameter.get("in").asText().equals("query"))
                .map(parameter -> parameter.get("name").asText())
                .toList();
        operations.add(method.getKey().toUpperCase(Locale.ROOT) + path.getKey() + queryNames);
      }
    }

    assertThat(HttpService.listRoutes(null))
        .map(route -> route.method() + route.template() + List.of(route.queryNames()))
        .containsExactlyInAnyOrderElementsOf(operations);
    assertThat(description.findValuesAsText("$ref"))
        .allMatch(reference -> description.at(reference.substring(1)).isObject());
  }
}
