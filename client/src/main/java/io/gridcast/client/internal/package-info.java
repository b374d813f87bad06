/**
 * The core of a client and its thread. Nothing in this package or below is an interface for
 * programs.
 */
package io.gridcast.client.internal;
