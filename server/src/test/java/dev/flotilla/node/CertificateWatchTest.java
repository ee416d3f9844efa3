package dev.flotilla.node;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.Role;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateWatchTest {
  private static final NodeEntry NODE =
      new NodeEntry("a", "a", "a", List.of(Role.values()), NodeEntry.LOOPBACK, null, 1, 2, 3, null);
  private static final FleetFile FLEET = FleetFile.generate(List.of(NODE));

  @TempDir private Path operator;
  @TempDir private Path node;
  private final SimpleMeterRegistry metrics = new SimpleMeterRegistry();
  private Instant now = Instant.now();
  private final CertificateWatch watch = new CertificateWatch(metrics, () -> now);

  @Test
  void warnsTwoMonthsBeforeTheEnd() throws IOException {
    new Authority(FLEET, operator).issue(NODE, node);
    watch.betweenNodes(new Certificates(node), "a");

    now = endOf(node).minus(Duration.ofDays(61));
    assertThat(watch.warnings()).isEmpty();
    now = endOf(node).minus(Duration.ofDays(59));
    assertThat(watch.warnings()).singleElement().asString().contains("CN=a expires on");
    assertThat(metrics.get("flotilla.certificate.left.seconds").gauge().value())
        .isEqualTo(Duration.ofDays(59).toSeconds());
  }

  @Test
  void oneThatHasExpiredIsMoreThanAWarning() throws IOException {
    new Authority(FLEET, operator).issue(NODE, node);
    watch.betweenNodes(new Certificates(node), "a");

    now = endOf(node);
    assertThat(watch.expired()).isEmpty();
    now = endOf(node).plusSeconds(1);
    assertThat(watch.expired()).singleElement().asString().contains("CN=a expired on");
    assertThat(watch.warnings()).isEmpty();
  }

  @Test
  void keepsItsCertificateWhileTheFilesAreHalfReplaced() throws IOException {
    Authority authority = new Authority(FLEET, operator);
    authority.issue(NODE, node);
    Certificates files = new Certificates(node);
    watch.betweenNodes(files, "a");
    authority.issue(NODE, operator);
    Certificates renewed = new Certificates(operator);

    Files.copy(renewed.certificate("a"), files.certificate("a"), REPLACE_EXISTING);
    watch.refresh();
    assertThat(watch.warnings()).singleElement().asString().contains("is not the key of");

    Files.copy(renewed.key("a"), files.key("a"), REPLACE_EXISTING);
    watch.refresh();
    assertThat(watch.warnings()).isEmpty();
    assertThat(metrics.get("flotilla.certificate.left.seconds").gauge().value())
        .isEqualTo(Duration.between(now, endOf(operator)).toSeconds());
  }

  @Test
  void certificatesOfOneDayEndOnDifferentDays() throws IOException {
    Set<Long> days = new HashSet<>();
    for (int i = 0; i < 20; i++) {
      new Authority(FLEET, operator).issue(NODE, node);
      days.add(Duration.between(now, endOf(node)).toDays());
    }

    assertThat(days).hasSizeGreaterThan(5).allMatch(left -> left >= 729);
  }

  private static Instant endOf(Path folder) throws IOException {
    X509Certificate own =
        Credential.readChain(new Certificates(folder).certificate("a")).getFirst();
    return own.getNotAfter().toInstant();
  }
}
