package dev.flotilla.node.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class FreePortsTest {
  @Test
  void noneIsTakenForUdp() throws IOException {
    try (Closer sockets = Closer.create()) {
      Set<Integer> taken = new HashSet<>();
      while (taken.size() < 500) {
        DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress());
        taken.add(sockets.register(socket).getLocalPort());
      }

      // The kernel picks at random, so it takes many picks to meet a taken port.
      for (int i = 0; i < 200; i++) {
        assertThat(FreePorts.find(9)).hasSize(9).doesNotHaveDuplicates().noneMatch(taken::contains);
      }
    }
  }
}
