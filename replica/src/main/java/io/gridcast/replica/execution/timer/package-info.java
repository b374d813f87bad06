/** The replicated timers. */
package io.gridcast.replica.execution.timer;
