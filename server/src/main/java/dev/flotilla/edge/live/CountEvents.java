package dev.flotilla.edge.live;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import dev.flotilla.change.TableChanges;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.wire.change.CommitNotice;
import dev.flotilla.wire.change.TableChange;
import java.util.Map;
import java.util.Set;

/** The stream of sqld's {@code /beta/listen}: each commit's counts of one table's rows. */
public final class CountEvents extends EventStream {
  /** What a commit can do to a row. */
  public enum RowAction {
    INSERT,
    UPDATE,
    DELETE;

    long countIn(TableChange change) {
      return switch (this) {
        case INSERT -> change.getInserted();
        case UPDATE -> change.getUpdated();
        case DELETE -> change.getDeleted();
      };
    }

    /** The event's name in the API. */
    @Override
    public String toString() {
      return Ascii.toLowerCase(name());
    }
  }

  /** The table may have changed, in a way that nobody has counted. */
  private static final String UNCOUNTED = event("changes", Map.of()) + "\n";

  private final TableFilter filter;
  private final Set<RowAction> actions;

  /** The actions select commits, and not counts. */
  public CountEvents(CommitListener listener, TableFilter filter, Set<RowAction> actions) {
    super(listener);
    this.filter = filter;
    this.actions = actions;
  }

  @Override
  public byte[] opening() {
    return keepAlive().getBytes(UTF_8);
  }

  @Override
  String keepAlive() {
    return KEEP_ALIVE + "\n";
  }

  @Override
  String eventsFor(CommitListener.Heard heard) {
    if (heard.hasGap()) {
      return "event: error\ndata: some changes were lost\n\n";
    }
    StringBuilder events = new StringBuilder();
    for (CommitNotice commit : heard.commits()) {
      if (commit.getUnknown()) {
        events.append(UNCOUNTED);
      }
      commit.getTablesList().stream()
          .filter(filter::passes)
          .map(this::eventFor)
          .forEach(events::append);
    }
    return events.toString();
  }

  private String eventFor(TableChange change) {
    if (!TableChanges.hasCounts(change)) {
      return UNCOUNTED;
    }
    if (actions.stream().allMatch(action -> action.countIn(change) == 0)) {
      return "";
    }
    ObjectNode counts = ApiJson.object();
    for (RowAction action : RowAction.values()) {
      if (action.countIn(change) > 0) {
        counts.put(action.toString(), action.countIn(change));
      }
    }
    return event("changes", counts) + "\n";
  }
}
