/**
 * One process. {@link dev.flotilla.node.Node} gives the roles a real loop, network and disk as a
 * {@link dev.flotilla.node.FleetFile} describes them, and {@link dev.flotilla.node.Roles} puts the
 * roles together, for production and the simulator alike.
 */
package dev.flotilla.node;
