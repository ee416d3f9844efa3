package dev.flotilla.node;

import dev.flotilla.transport.Identity;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The TLS contexts of a node. Each follows its files, and warns before its certificates expire. */
final class CertificateWatch {
  private static final Logger LOG = LoggerFactory.getLogger(CertificateWatch.class);

  /** A certificate that lives for under four times this is due in its last quarter. */
  private static final Duration NOTICE = Duration.ofDays(60);

  /** A context, and the certificates without which it is of no use. */
  record Loaded(SslContext context, List<X509Certificate> certificates) {}

  interface Loader {
    Loaded load() throws IOException;
  }

  private final InstantSource clock;
  private final List<Watched> watched = new CopyOnWriteArrayList<>();

  CertificateWatch(MeterRegistry metrics, InstantSource clock) {
    this.clock = clock;
    Gauge.builder("flotilla.certificate.left.seconds", this::leastSecondsLeft).register(metrics);
  }

  Identity.Tls betweenNodes(Certificates files, String node) throws IOException {
    return new Identity.Tls(
        watch(files.ofNode(node), () -> files.dialling(node)),
        watch(files.ofNode(node), () -> files.accepting(node)));
  }

  SslContext forClients(Certificates files, FleetFile fleet, String node) throws IOException {
    return watch(files.ofEdge(fleet, node), () -> files.forClients(fleet, node));
  }

  private SslContext watch(List<Path> files, Loader loader) throws IOException {
    Watched one = new Watched(files, loader);
    watched.add(one);
    return one.context;
  }

  /** Takes up the files that have changed. It reads the disk, so it is not for the loop. */
  void refresh() {
    watched.forEach(Watched::refresh);
  }

  /** For any thread. */
  List<String> warnings() {
    return watched.stream().flatMap(one -> one.warnings().stream()).distinct().toList();
  }

  /** Open connections outlast a certificate, so the node may look well. For any thread. */
  List<String> expired() {
    return watched.stream()
        .flatMap(one -> one.certificates.stream())
        .filter(this::isExpired)
        .map(it -> describe(it, "expired"))
        .distinct()
        .toList();
  }

  private boolean isExpired(X509Certificate certificate) {
    return clock.instant().isAfter(end(certificate));
  }

  private static String describe(X509Certificate certificate, String verb) {
    return "the certificate of %s %s on %s; renew it"
        .formatted(
            certificate.getSubjectX500Principal().getName(),
            verb,
            LocalDate.ofInstant(end(certificate), ZoneOffset.UTC));
  }

  private double leastSecondsLeft() {
    return watched.stream()
        .mapToDouble(one -> one.left().toSeconds())
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }

  private boolean isDue(X509Certificate certificate) {
    Duration life = Duration.between(certificate.getNotBefore().toInstant(), end(certificate));
    Duration notice = Collections.min(List.of(NOTICE, life.dividedBy(4)));
    return clock.instant().plus(notice).isAfter(end(certificate));
  }

  private static Instant end(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant();
  }

  private final class Watched {
    final RenewableContext context;
    private final List<Path> files;
    private final Loader loader;
    private List<Long> times;
    private volatile List<X509Certificate> certificates;
    private volatile String refusal = "";

    Watched(List<Path> files, Loader loader) throws IOException {
      this.files = files;
      this.loader = loader;
      this.times = times(files);
      Loaded first = loader.load();
      this.context = new RenewableContext(first.context());
      this.certificates = first.certificates();
    }

    /** What was refused is tried again, as its cure may leave the times alone. */
    void refresh() {
      List<Long> now = times(files);
      if (now.equals(times) && refusal.isEmpty()) {
        return;
      }
      times = now;
      try {
        Loaded next = loader.load();
        context.replace(next.context());
        certificates = next.certificates();
        refusal = "";
        LOG.info("Took up {}, which lasts for {} days", files.getFirst(), left().toDays());
      } catch (IOException | RuntimeException e) {
        refusal = "keeps its old certificate, and cannot use the new one: " + e.getMessage();
      }
    }

    Duration left() {
      List<Instant> ends = certificates.stream().map(CertificateWatch::end).toList();
      return Duration.between(clock.instant(), Collections.min(ends));
    }

    List<String> warnings() {
      List<String> warnings = new ArrayList<>(refusal.isEmpty() ? List.of() : List.of(refusal));
      for (X509Certificate certificate : certificates) {
        if (isDue(certificate) && !isExpired(certificate)) {
          warnings.add(describe(certificate, "expires"));
        }
      }
      return warnings;
    }

    private static List<Long> times(List<Path> files) {
      return files.stream().map(file -> file.toFile().lastModified()).toList();
    }
  }
}
