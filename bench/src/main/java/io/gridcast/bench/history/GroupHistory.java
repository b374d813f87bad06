package io.gridcast.bench.history;

import java.util.List;

/** All that the clients of one group saw. Each subscriber's deliveries are in arrival order. */
public record GroupHistory(int group, List<Call> calls, List<Delivery> deliveries) {}
