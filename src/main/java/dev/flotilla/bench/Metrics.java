package dev.flotilla.bench;

import dev.flotilla.client.ClusterFile;
import dev.flotilla.client.Http;
import dev.flotilla.client.Reply;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One node's metrics at one moment, as lines of Prometheus's text format. */
record Metrics(List<String> lines) {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Empty if the node does not answer. */
  static CompletableFuture<Optional<Metrics>> scrape(Http http, ClusterFile.Node node) {
    return http.getText(node.metricsUrl(), TIMEOUT)
        .thenApply(reply ->
            Optional.of(reply)
                .filter(Reply::ok)
                .map(page -> new Metrics(page.value().lines().toList())));
  }

  /** The sum of a metric over all its series. One that the node does not have is 0. */
  double sum(String name) {
    return sum(name, "");
  }

  /** The sum over the series whose labels contain {@code label}, such as {@code area="heap"}. */
  double sum(String name, String label) {
    String plain = name + " ";
    String labelled = name + "{";
    return lines.stream()
        .filter(
            line -> (line.startsWith(plain) || line.startsWith(labelled)) && line.contains(label))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }
}
