package dev.flotilla.fleet;

/** What a node does. One process can have any set of roles. */
public enum Role {
  EDGE,
  ROUTING,
  HOST,
  CONTROL
}
