package dev.flotilla.transport;

import static dev.flotilla.transport.TestNode.ECHO;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.BytesValue;
import dev.flotilla.transport.Method.Lane;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Node a reaches node b through a proxy, which counts connections and can swallow their bytes. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SilentPeerTest {
  private final TestNode b =
      new TestNode(
          new Identity("b", "secret", null), 0, Map.of("a", new InetSocketAddress("127.0.0.1", 0)));
  private final List<Socket> dialled = new CopyOnWriteArrayList<>();
  private final List<Socket> swallowed = new CopyOnWriteArrayList<>();
  private final ServerSocket proxy;
  private final TestNode a;

  SilentPeerTest() throws IOException {
    proxy = new ServerSocket(0, 0, b.address.getAddress());
    InetSocketAddress address = (InetSocketAddress) proxy.getLocalSocketAddress();
    a = new TestNode(new Identity("a", "secret", null), 0, Map.of("b", address));
    Thread.startVirtualThread(this::accept);
  }

  @AfterEach
  void close() throws IOException {
    a.close();
    b.close();
    proxy.close();
    assertThat(a.halts).isEmpty();
    assertThat(b.halts).isEmpty();
  }

  @Test
  void aSlowPeersCallsFailAndItsConnectionsStay() throws InterruptedException {
    awaitEcho(Lane.REQUEST);
    awaitEcho(Lane.BULK);
    b.pause();

    assertThat(echo(Lane.REQUEST)).contains("no answer", "silent");
    assertThat(echo(Lane.BULK)).contains("cannot reach");
    Thread.sleep(1_500);
    b.resume();
    awaitEcho(Lane.REQUEST);
    awaitEcho(Lane.BULK);

    assertThat(dialled).hasSize(2);
  }

  @Test
  void connectionsThatSwallowEverythingAreReplaced() throws InterruptedException {
    awaitEcho(Lane.REQUEST);
    awaitEcho(Lane.URGENT);
    swallowed.addAll(dialled);

    assertThat(echo(Lane.REQUEST)).contains("silent");
    awaitEcho(Lane.REQUEST);
    awaitEcho(Lane.URGENT);

    assertThat(dialled).hasSize(4);
  }

  @Test
  void oneDeadConnectionIsReplacedAlone() throws InterruptedException {
    awaitEcho(Lane.REQUEST);
    swallowed.addAll(dialled);
    awaitEcho(Lane.URGENT);

    assertThat(echo(Lane.REQUEST)).contains("silent");
    awaitEcho(Lane.REQUEST);
    awaitEcho(Lane.URGENT);

    assertThat(dialled).hasSize(3);
  }

  @Test
  void anUnusedConnectionThatHasDiedIsFoundWithoutACall() throws InterruptedException {
    awaitEcho(Lane.URGENT);
    swallowed.addAll(dialled);

    while (dialled.size() < 2) {
      Thread.sleep(10);
    }
    awaitEcho(Lane.URGENT);

    assertThat(dialled).hasSize(2);
  }

  @Test
  void aSlowPeerThatThenDiesIsSaidToBeGone() throws InterruptedException {
    BlockingQueue<String> gone = new LinkedBlockingQueue<>();
    a.loop.execute(() -> a.network.admit("b", b.address));
    a.loop.execute(() -> a.network.onPeerGone(gone::add));
    awaitEcho(Lane.REQUEST);
    awaitEcho(Lane.URGENT);
    b.pause();
    assertThat(echo(Lane.REQUEST)).contains("silent");

    b.close();

    assertThat(gone.take()).isEqualTo("b");
  }

  /** Gives the reason why the call failed, which is empty if it did not. */
  private String echo(Lane lane) {
    return a.call("b", ECHO.on(lane), BytesValue.getDefaultInstance())
        .handle((_, thrown) -> thrown == null ? "" : thrown.getMessage())
        .join();
  }

  private void awaitEcho(Lane lane) throws InterruptedException {
    while (!echo(lane).isEmpty()) {
      Thread.sleep(10);
    }
  }

  private void accept() {
    try {
      while (true) {
        Socket near = proxy.accept();
        dialled.add(near);
        Socket far = new Socket(b.address.getAddress(), b.address.getPort());
        Thread.startVirtualThread(() -> copy(near, far));
        Thread.startVirtualThread(() -> copy(far, near));
      }
    } catch (IOException _) {
      // The test has ended.
    }
  }

  private void copy(Socket from, Socket to) {
    byte[] buffer = new byte[4096];
    try (from;
        to) {
      for (int count; (count = from.getInputStream().read(buffer)) > 0; ) {
        if (!swallowed.contains(from)) {
          to.getOutputStream().write(buffer, 0, count);
        }
      }
    } catch (IOException _) {
      // One end has closed the connection.
    }
  }
}
