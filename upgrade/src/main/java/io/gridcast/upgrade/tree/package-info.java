/**
 * The Merkle B+tree in which releases 0.1.0 to 0.3.0 stored a group's state. The upgrade reads it,
 * and also extends it, since a replay is checked against the roots that the replicas computed.
 * Every constant and every splitting rule here affects those roots.
 */
package io.gridcast.upgrade.tree;
