/**
 * The seeded simulator. A {@link dev.flotilla.sim.fleet.Simulation} runs a whole fleet of the
 * production roles under a random workload and random faults, and each {@link
 * dev.flotilla.sim.fleet.Check} judges one promise or invariant. See docs/internals/testing.md.
 *
 * <p>The callers are in {@code workload}, and what watches a run is in {@code judge}. The other
 * subpackages hold scripted scenarios, by subject.
 */
package dev.flotilla.sim.fleet;
