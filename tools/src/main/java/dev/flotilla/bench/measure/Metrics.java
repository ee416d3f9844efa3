package dev.flotilla.bench.measure;

import dev.flotilla.client.ClusterFile;
import dev.flotilla.client.Http;
import dev.flotilla.client.Reply;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** One node's metrics at one moment, as lines of Prometheus's text format. */
public record Metrics(List<String> lines) {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Empty if the node does not answer. */
  public static CompletableFuture<Optional<Metrics>> scrape(Http http, ClusterFile.Node node) {
    return http.getText(node.metricsUrl(), TIMEOUT)
        .thenApply(reply ->
            Optional.of(reply)
                .filter(Reply::ok)
                .map(page -> new Metrics(page.value().lines().toList())));
  }

  /** The sum of a metric over all its series. One that the node does not have is 0. */
  public double sum(String name) {
    return series(name).mapToDouble(Metrics::value).sum();
  }

  /** Each series of a metric: what it has for {@code label}, and its value. */
  public Stream<Map.Entry<String, Double>> byLabel(String name, String label) {
    Pattern pattern = Pattern.compile("[{,]" + label + "=\"([^\"]*)\"");
    return series(name)
        .flatMap(
            line -> pattern.matcher(line).results().map(m -> Map.entry(m.group(1), value(line))));
  }

  private Stream<String> series(String name) {
    String plain = name + " ";
    String labelled = name + "{";
    return lines.stream().filter(line -> line.startsWith(plain) || line.startsWith(labelled));
  }

  private static double value(String line) {
    return Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1));
  }
}
