/** Stored operations, which end users call by name, and the sign-in that gives them tokens. */
package dev.flotilla.edge.operation;
