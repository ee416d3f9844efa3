/**
 * Copies whole databases: snapshots for branches and exports, templates from other shards, uploaded
 * files and restores.
 */
package dev.flotilla.host.copy;
