/** The calls of the administrator's commands. */
package io.gridcast.client.internal.admin;
