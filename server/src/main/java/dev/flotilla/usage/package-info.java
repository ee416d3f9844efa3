/**
 * Counts each account's usage exactly once, and tells every node which accounts are over their
 * storage limits. A {@link dev.flotilla.usage.Reporter} on each host sends versioned totals to the
 * {@link dev.flotilla.usage.ledger.LedgerShard}s, and a {@link dev.flotilla.usage.QuotaWatcher} on
 * each host and edge follows their verdicts. Both go by their site's {@link
 * dev.flotilla.usage.Relay}. None of it touches the central region.
 */
package dev.flotilla.usage;
