/**
 * Moves a database between shards. The target pulls its pages in rounds while the source goes on
 * serving, and queries wait only for the cut-over at the end.
 */
package dev.flotilla.host.move;
