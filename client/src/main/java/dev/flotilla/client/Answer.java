package dev.flotilla.client;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A database's answer to one request.
 *
 * @param baton continues the stream; null once it is closed
 * @param results one for each statement, in order
 */
public record Answer(@Nullable String baton, List<Result> results) {
  /** The first statement's error, if any failed. */
  public Optional<Result.Failed> failure() {
    for (Result result : results) {
      if (result instanceof Result.Failed failed) {
        return Optional.of(failed);
      }
    }
    return Optional.empty();
  }

  /** The rows of a statement that is known to have run. */
  public Result.Rows rows(int statement) {
    if (results.get(statement) instanceof Result.Rows rows) {
      return rows;
    }
    throw new IllegalStateException("statement " + statement + " gave " + results.get(statement));
  }
}
