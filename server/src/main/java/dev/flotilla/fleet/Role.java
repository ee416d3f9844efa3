package dev.flotilla.fleet;

import com.google.common.base.Ascii;

/** What a node does. One process can have any set of roles. */
public enum Role {
  EDGE,
  ROUTING,
  HOST,
  CONTROL;

  /** As files, the API and messages spell it. */
  public String label() {
    return Ascii.toLowerCase(name());
  }
}
