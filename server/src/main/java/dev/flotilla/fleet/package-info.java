/**
 * The fleet as one node sees it: its nodes, their roles and the limits. A {@code NodeContext} is
 * all that a role may use of the outside world.
 */
package dev.flotilla.fleet;
