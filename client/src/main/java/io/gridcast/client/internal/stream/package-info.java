/** Subscriptions: accepts events, tracks cursors and acknowledges the outbox. */
package io.gridcast.client.internal.stream;
