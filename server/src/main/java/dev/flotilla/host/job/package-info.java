/**
 * Runs jobs. On a ledger shard's leader, the {@link dev.flotilla.host.job.JobDesk} takes the calls
 * of edges, and has a {@code JobDriver} for each job that is under way. That sends the job's
 * targets in chunks to the leaders of their shards, where a {@link dev.flotilla.host.job.JobRunner}
 * gives each database one {@code JobPipeline}.
 */
package dev.flotilla.host.job;
