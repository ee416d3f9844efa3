/** What one replica stores: its log, its votes and its memberships. */
package dev.flotilla.raft.log;
