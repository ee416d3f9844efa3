/**
 * The {@code flotilla} command: it runs a node, starts and stops a local cluster, and offers the
 * public API to people.
 */
package dev.flotilla.cli;
