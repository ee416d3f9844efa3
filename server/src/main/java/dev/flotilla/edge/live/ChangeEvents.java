package dev.flotilla.edge.live;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.flotilla.wire.change.CommitNotice;
import dev.flotilla.wire.change.TableChange;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/** The stream of {@code changes}: which tables have changed, with ids from which to go on. */
public final class ChangeEvents extends EventStream {
  private static final String RESET = event("reset", Map.of());

  private final TableFilter filter;
  private final EventIds ids;

  public ChangeEvents(CommitListener listener, TableFilter filter, EventIds ids) {
    super(listener);
    this.ids = ids;
    this.filter = filter;
  }

  @Override
  public byte[] opening() {
    // An id that came ahead of the event for what was missed could make a client skip that event.
    String missed = eventFor(listener.take());
    return (id() + RETRY + missed + "\n").getBytes(UTF_8);
  }

  @Override
  String eventsFor(CommitListener.Heard heard) {
    String event = eventFor(heard);
    return event.isEmpty() ? "" : id() + event + "\n";
  }

  /** The event's id moves the client past the commits that were of no interest. */
  @Override
  String keepAlive() {
    return KEEP_ALIVE + id() + "\n";
  }

  private String eventFor(CommitListener.Heard heard) {
    if (heard.hasGap()) {
      return RESET;
    }
    SortedSet<String> tables = new TreeSet<>();
    for (CommitNotice commit : heard.commits()) {
      if (commit.getUnknown()) {
        return RESET;
      }
      for (TableChange change : commit.getTablesList()) {
        if (filter.passes(change)) {
          tables.add(change.getTable());
        }
      }
    }
    return tables.isEmpty() ? "" : event("change", Map.of("tables", tables));
  }

  private String id() {
    return "id: " + ids.format(listener.place(), listener.access.grant()) + "\n";
  }
}
