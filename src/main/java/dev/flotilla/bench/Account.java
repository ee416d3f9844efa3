package dev.flotilla.bench;

import dev.flotilla.client.AccountClient;
import dev.flotilla.client.EdgeClient;
import java.util.concurrent.atomic.LongAdder;

/**
 * An account that the generator made. Any thread may use it.
 *
 * @param setUpWrites the migrations and seeds that were acknowledged
 * @param doubtfulSetUpWrites those whose outcome is unknown
 */
record Account(
    String slug,
    String apiToken,
    String groupToken,
    LongAdder setUpWrites,
    LongAdder doubtfulSetUpWrites) {

  static final String GROUP = "default";

  Account(String slug, String apiToken, String groupToken) {
    this(slug, apiToken, groupToken, new LongAdder(), new LongAdder());
  }

  AccountClient at(EdgeClient edge) {
    return edge.account(slug, apiToken);
  }
}
