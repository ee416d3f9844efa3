/** When a host that has started rehearses, and the load that it rehearses with. */
package dev.flotilla.node.rehearsal;
