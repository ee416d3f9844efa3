/**
 * A shard of the ledger: the usage and the limits of its accounts, and the audits that mend them.
 */
package dev.flotilla.usage.ledger;
