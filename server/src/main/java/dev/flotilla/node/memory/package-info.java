/** Measures this process's memory, for its last defence. */
package dev.flotilla.node.memory;
