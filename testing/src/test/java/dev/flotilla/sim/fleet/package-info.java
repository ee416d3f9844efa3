/**
 * The seeded simulator. A {@link dev.flotilla.sim.fleet.Simulation} runs a whole fleet of the
 * production roles under a random workload and random faults, and each {@link
 * dev.flotilla.sim.fleet.Check} judges one promise or invariant. See docs/internals/testing.md.
 */
package dev.flotilla.sim.fleet;
