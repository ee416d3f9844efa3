package dev.flotilla.storage;

/** The separate, sorted key spaces of a node's store. */
public enum Space {
  /** Raft logs and votes. Entries are short-lived. */
  LOG,
  /** The replicated state of shards. Every key starts with its shard's number, in four bytes. */
  STATE,
  /** A routing replica's feed and map. */
  ROUTING,
  /** A sequencer's own copy of the catalog. */
  CONTROL,
  /** The management calls that an edge has answered. */
  AUDIT,
  /** The databases whose SQL a host will not run. */
  QUARANTINE
}
