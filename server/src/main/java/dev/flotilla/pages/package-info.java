/**
 * The pages of tenant databases, as a shard stores them: every version, mostly as small deltas.
 *
 * <p>Each database writes to its own <em>layer</em>, named by the sequence number of its create. A
 * branch is a new layer over its source's layers, each cut off at one version, so making one copies
 * nothing. Layers with a common root form a <em>family</em>, and the records of a family's page lie
 * side by side, so a read costs about one seek however deep the branch is.
 */
package dev.flotilla.pages;
