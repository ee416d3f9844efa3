package dev.flotilla.bench.app;

import dev.flotilla.client.AccountClient;
import dev.flotilla.client.EdgeClient;
import java.util.concurrent.atomic.LongAdder;

/**
 * An account that the generator made. Any thread may use it.
 *
 * @param setUpWrites the migrations and seeds that were acknowledged
 * @param doubtfulSetUpWrites those whose outcome is unknown
 */
public record Account(
    String slug,
    String apiToken,
    String groupToken,
    LongAdder setUpWrites,
    LongAdder doubtfulSetUpWrites) {

  public static final String GROUP = "default";

  public Account(String slug, String apiToken, String groupToken) {
    this(slug, apiToken, groupToken, new LongAdder(), new LongAdder());
  }

  public AccountClient at(EdgeClient edge) {
    return edge.account(slug, apiToken);
  }
}
