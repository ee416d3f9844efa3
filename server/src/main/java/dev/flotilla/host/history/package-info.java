/**
 * How a data shard's leader gives space back: it expires history by age and by size, and removes
 * the records that nothing can reach any more. {@link dev.flotilla.host.history.Reclaimer} runs it.
 */
package dev.flotilla.host.history;
