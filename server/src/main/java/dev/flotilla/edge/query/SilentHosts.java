package dev.flotilla.edge.query;

import com.google.protobuf.Empty;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.NodeCalls;
import dev.flotilla.runtime.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Tells a host that was only too busy to answer from one that is lost. It belongs to the loop. */
final class SilentHosts {
  /** A cold or starved host can be silent for this long. */
  private static final Duration LAPSE = Duration.ofSeconds(3);

  private static final Duration PAUSE = Duration.ofMillis(100);

  private final NodeContext context;
  private final Map<String, CompletableFuture<Boolean>> verdicts = new HashMap<>();

  SilentHosts(NodeContext context) {
    this.context = context;
  }

  /** Whether the host soon answers again, without having lost its connections. It never fails. */
  CompletableFuture<Boolean> lives(String host) {
    CompletableFuture<Boolean> last = verdicts.get(host);
    if (last != null && !last.isDone()) {
      return last;
    }
    CompletableFuture<Boolean> verdict = new CompletableFuture<>();
    verdicts.put(host, verdict);
    context.loop().schedule(LAPSE, () -> verdict.complete(false));
    ask(host, verdict);
    return verdict;
  }

  private void ask(String host, CompletableFuture<Boolean> verdict) {
    if (verdict.isDone() || !context.network().isConnected(host)) {
      verdict.complete(false);
      return;
    }
    Futures.on(
        context.loop(),
        context.network().call(host, NodeCalls.STATUS, Empty.getDefaultInstance(), LAPSE),
        _ -> verdict.complete(true),
        _ -> context.loop().schedule(PAUSE, () -> ask(host, verdict)));
  }
}
