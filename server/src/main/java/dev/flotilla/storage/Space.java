package dev.flotilla.storage;

/** The separate, sorted key spaces of a node's store. The log numbers them, so add at the end. */
public enum Space {
  /** Facts about the store itself. */
  STORE,
  /** Raft's votes, and the entries that have had to leave memory and the log's files. */
  LOG,
  /** The replicated state of shards. Every key starts with its shard's number, in four bytes. */
  STATE,
  /** A routing replica's feed and map. */
  ROUTING,
  /** A sequencer's own copy of the catalog. */
  CONTROL,
  /** The entries of the audit list that no ledger shard has yet. */
  AUDIT,
  /** The databases whose SQL a host will not run. */
  QUARANTINE;

  @SuppressWarnings("EnumOrdinal")
  public byte code() {
    return (byte) ordinal();
  }
}
