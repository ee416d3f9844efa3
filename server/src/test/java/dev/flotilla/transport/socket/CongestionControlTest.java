package dev.flotilla.transport.socket;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class CongestionControlTest {
  private static final Path ALLOWED = Path.of("/proc/sys/net/ipv4/tcp_allowed_congestion_control");

  private final EpollSocketChannel channel = new EpollSocketChannel();
  private final CongestionControl control = new CongestionControl(channel);
  private long tripMicros = 20_000;

  @BeforeAll
  static void loadNativeCode() {
    Epoll.ensureAvailability();
  }

  @AfterEach
  void close() throws IOException {
    channel.fd().close();
  }

  @Test
  void onlyBbrIsReplaced() {
    String usual = control.name();
    control.suitSmallMessages();

    assertThat(usual).matches("\\w+");
    assertThat(control.name()).isEqualTo(usual.startsWith("bbr") ? "reno" : usual);
  }

  @Test
  void aConnectionHasBbrOnlyWhileLossHoldsItBack() throws IOException {
    assumeTrue(Files.exists(ALLOWED) && Files.readAllLines(ALLOWED).getFirst().contains("bbr"));
    control.suitSmallMessages();
    String usual = control.name();

    assertThat(after(0, /* isWindowFull= */ true, 1)).as("no loss").isEqualTo(usual);
    assertThat(after(1, /* isWindowFull= */ false, 2)).as("little to send").isEqualTo(usual);
    assertThat(after(2, /* isWindowFull= */ true, 3)).isEqualTo("bbr");
    assertThat(after(3, /* isWindowFull= */ false, 7)).isEqualTo("bbr");
    assertThat(after(3, /* isWindowFull= */ false, 11)).isEqualTo("bbr");
    assertThat(after(3, /* isWindowFull= */ true, 13)).as("loss has ended").isEqualTo(usual);
    tripMicros = 200_000;
    assertThat(after(4, /* isWindowFull= */ true, 14)).as("a queue overflows").isEqualTo(usual);
  }

  private String after(int resentPackets, boolean isWindowFull, int second) {
    control.onLook(resentPackets, tripMicros, isWindowFull, SECONDS.toNanos(second));
    return control.name();
  }
}
