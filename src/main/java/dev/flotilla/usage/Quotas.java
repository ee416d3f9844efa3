package dev.flotilla.usage;

/** The accounts that are over their storage limits, as last heard from the ledger. Thread-safe. */
public interface Quotas {
  boolean isOverLimit(long account);
}
