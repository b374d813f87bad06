package io.gridcast.client;

/**
 * The answer to a query, which reflects exactly the stream's events before {@code nextSequence}.
 */
public record LocatedResult(Result result, long nextSequence) {}
