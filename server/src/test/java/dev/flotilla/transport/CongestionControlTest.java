package dev.flotilla.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class CongestionControlTest {
  @Test
  void onlyBbrIsReplaced() throws IOException {
    EpollSocketChannel channel = new EpollSocketChannel();
    try {
      String usual = CongestionControl.nameOf(channel);
      CongestionControl.suitSmallMessages(channel);

      assertThat(usual).matches("\\w+");
      assertThat(CongestionControl.nameOf(channel))
          .isEqualTo(usual.startsWith("bbr") ? "reno" : usual);
    } finally {
      channel.fd().close();
    }
  }
}
