/**
 * The management calls of operators and accounts. Changes go to the sequencer. Everything else is
 * answered by routing replicas and shards, so it works during a central outage.
 */
package dev.flotilla.edge.manage;
