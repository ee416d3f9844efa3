package dev.flotilla.backup.restore;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.flotilla.catalog.Changes;
import dev.flotilla.wire.catalog.Entry;

/**
 * A move that a fleet's restore takes back, with every later entry about its database, because only
 * its source's backup holds the data.
 *
 * @param database the database's id
 * @param started the move's first entry
 * @param source the shard that keeps the database
 * @param ended the entry on which that shard dropped it
 */
public record UndoneMove(
    @JsonProperty(required = true) String database,
    @JsonProperty(required = true) long started,
    @JsonProperty(required = true) int source,
    @JsonProperty(required = true) long ended) {

  /** The id of the database that an entry is about, or an empty one. */
  static String subjectOf(Entry entry) {
    if (entry.hasObjectRestored()) {
      return entry.getObjectRestored().getRoute().getId();
    }
    return Changes.isLiveDatabase(entry)
        ? Changes.database(entry).getRoute().getId()
        : Changes.ending(entry).getId();
  }
}
