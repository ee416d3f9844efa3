/**
 * Jobs, as an account's ledger shard keeps them: their records, their rules and their calls. The
 * package {@code host.job} runs them.
 */
package dev.flotilla.job;
