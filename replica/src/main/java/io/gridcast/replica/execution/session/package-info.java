/** The replicated sessions and the roster. */
package io.gridcast.replica.execution.session;
