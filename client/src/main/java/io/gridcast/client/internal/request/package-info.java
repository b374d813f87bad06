/** Sessions: turns messages into requests, and accepts their replies. */
package io.gridcast.client.internal.request;
