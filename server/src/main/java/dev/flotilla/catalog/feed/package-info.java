/**
 * How copies of the catalog's log compare their positions, and read from each other what they lack.
 *
 * <p>An entry is in the central store before any routing replica is sent it. It is published once a
 * write quorum of replicas has it on disk, and every read quorum meets every write quorum. So the
 * best log in a {@code QuorumPoll} of a read quorum holds all that was published before the poll
 * began.
 *
 * <p>The sequencer's side is in {@code control.sequencer}, and a replica's in {@code routing}.
 */
package dev.flotilla.catalog.feed;
