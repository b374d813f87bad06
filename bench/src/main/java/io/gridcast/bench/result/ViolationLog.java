package io.gridcast.bench.result;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Counts violations by kind, and keeps the evidence of the first few of each. */
public final class ViolationLog {
  private static final int MAX_EVIDENCE_COUNT = 20;

  private final Map<Violation.Kind, Long> counts = new EnumMap<>(Violation.Kind.class);
  private final Map<Violation.Kind, List<String>> evidence = new EnumMap<>(Violation.Kind.class);

  public void add(Violation.Kind kind, Supplier<String> description) {
    List<String> cases = evidence.computeIfAbsent(kind, unused -> new ArrayList<>());
    counts.merge(kind, 1L, Long::sum);
    if (cases.size() < MAX_EVIDENCE_COUNT) {
      cases.add(description.get());
    }
  }

  public void addAll(List<Violation> violations) {
    for (Violation violation : violations) {
      violation.evidence().forEach(text -> add(violation.kind(), () -> text));
      counts.merge(violation.kind(), violation.count() - violation.evidence().size(), Long::sum);
    }
  }

  public List<Violation> listViolations() {
    List<Violation> violations = new ArrayList<>();
    evidence.forEach(
        (kind, cases) ->
            violations.add(new Violation(kind, counts.getOrDefault(kind, 0L), List.copyOf(cases))));
    return violations;
  }
}
