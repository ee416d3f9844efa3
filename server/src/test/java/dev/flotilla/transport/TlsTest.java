package dev.flotilla.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.flotilla.fleet.Role;
import dev.flotilla.node.Authority;
import dev.flotilla.node.Certificates;
import dev.flotilla.node.FleetFile;
import dev.flotilla.node.NodeEntry;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Every node here holds the right secret, so only its certificate can keep it out. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TlsTest {
  private static final BytesValue LARGE = BytesValue.of(ByteString.copyFrom(new byte[5 << 20]));

  @TempDir private Path ours;
  @TempDir private Path theirs;

  @Test
  void nodesOfOneFleetTalk() throws Exception {
    assertThat(call(issue("a", ours), issue("b", ours))).isEqualTo("answered");
  }

  @Test
  void bothEndsCheckTheAuthority() throws Exception {
    Identity.Tls a = issue("a", ours);
    Identity.Tls b = issue("b", ours);

    assertThat(call(a, issue("b", theirs))).contains("TLS failed");
    assertThat(call(issue("a", theirs), b)).contains("TLS failed");
  }

  @Test
  void bothEndsCheckWhoseCertificateItIs() throws Exception {
    Identity.Tls c = issue("c", ours);

    assertThat(call(issue("a", ours), c)).contains("another node's");
    assertThat(call(c, issue("b", ours))).startsWith("cannot reach");
  }

  @Test
  void plainTextAndTlsDoNotMix() throws Exception {
    assertThat(call(null, issue("b", ours))).startsWith("cannot reach");
    assertThat(call(issue("a", ours), null)).startsWith("cannot reach");
  }

  @Test
  void nodeWithMismatchedFilesSaysSoAtTheStart() throws IOException {
    issue("a", ours);
    issue("a", theirs);
    Files.copy(
        theirs.resolve("ca.crt"), ours.resolve("ca.crt"), StandardCopyOption.REPLACE_EXISTING);

    assertThatIOException()
        .isThrownBy(() -> new Certificates(ours).betweenNodes("a"))
        .withMessageContaining("not a current certificate of a");
  }

  /** Calls from a to b, and says what came of it. A refusal must leave the call unsent. */
  private static String call(Identity.Tls tlsOfA, Identity.Tls tlsOfB) throws InterruptedException {
    var nowhere = Map.of("a", new InetSocketAddress("127.0.0.1", 0));
    try (TestNode b = new TestNode(new Identity("b", "secret", tlsOfB), 0, nowhere);
        TestNode a = new TestNode(new Identity("a", "secret", tlsOfA), 0, Map.of("b", b.address))) {
      while (true) {
        Failure failure =
            (Failure) a.call("b", TestNode.ECHO, LARGE).handle((_, thrown) -> thrown).join();
        if (failure == null) {
          return "answered";
        }
        assertThat(failure.code()).isEqualTo(Code.UNREACHABLE);
        if (!failure.getMessage().contains("does not answer")) {
          return failure.getMessage();
        }
        Thread.sleep(Duration.ofMillis(50)); // A cold JVM's first handshake has not ended yet.
      }
    }
  }

  static Identity.Tls issue(String name, Path folder) throws IOException {
    NodeEntry node =
        new NodeEntry(name, "s", "r", List.of(Role.values()), null, null, 1, 2, 3, null);
    new Authority(FleetFile.generate(List.of(node)), folder).issue(node, folder);
    return new Certificates(folder).betweenNodes(name);
  }
}
