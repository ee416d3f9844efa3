/**
 * What the parts of a data shard's leader share: their view of that leader, the gate at which calls
 * wait out a cut-over, and the check of a token's grant.
 */
package dev.flotilla.host.leader;
