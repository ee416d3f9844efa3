/**
 * The checker: it drives a cluster through the public API alone, records every request and reply,
 * and judges the record against each promise. It knows nothing of how the cluster works.
 */
package dev.flotilla.check;
