/**
 * A simulated world for production roles: virtual time, loops, a network and disks, all on one
 * thread and all driven by one seed. Start at {@link dev.flotilla.sim.World}.
 */
package dev.flotilla.sim;
