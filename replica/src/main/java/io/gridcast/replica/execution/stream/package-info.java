/** The replicated event streams. */
package io.gridcast.replica.execution.stream;
