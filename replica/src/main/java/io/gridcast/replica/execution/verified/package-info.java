/** Verified execution: the queue, its rounds and the worker that runs their calls. */
package io.gridcast.replica.execution.verified;
