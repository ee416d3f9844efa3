package dev.flotilla.edge.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.EdgeRig;
import dev.flotilla.edge.Wire;
import dev.flotilla.edge.http.parse.Head;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.netty.NettyLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real sockets at an edge of two loops, of which one takes long for each request. */
@Timeout(120)
class MovedConnectionsTest implements Service {
  private static final int CLIENTS = 40;
  private static final Duration WORK = Duration.ofNanos(200_000);

  private final EdgeRig rig = new EdgeRig();
  private final Queue<Throwable> halts = new ConcurrentLinkedQueue<>();
  @AutoClose private final NettyLoop first = new NettyLoop("first", halts::add);
  @AutoClose private final NettyLoop second = new NettyLoop("second", halts::add);
  private final List<Socket> sockets = new ArrayList<>();
  private final List<BufferedReader> answers = new ArrayList<>();
  private volatile String slowLoop = "";
  private int round;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void connectionsLeaveTheBusierLoopAndLoseNoRequest(boolean hasTls) throws Exception {
    ConnectionLimit limit = new ConnectionLimit(rig.edge.context().metrics());
    int room = limit.room();
    HttpServer server = serverOn(first, limit);
    HttpServer.balance(Map.of(first, server, second, serverOn(second, limit)));
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var listener = first.listen(anyPort, hasTls ? serverTls() : null, server::serve).sync();
    for (int i = 0; i < CLIENTS; i++) {
      Socket socket = (hasTls ? clientTls() : SocketFactory.getDefault()).createSocket();
      socket.connect(listener.channel().localAddress());
      socket.setTcpNoDelay(true);
      sockets.add(socket);
      answers.add(new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII)));
    }

    for (String slow : List.of("first", "second", "first")) {
      slowLoop = slow;
      while (askAll().stream().filter(slow::equals).count() > CLIENTS * 2 / 5) {
        assertThat(halts).isEmpty();
      }
    }

    for (Socket socket : sockets) {
      socket.close();
    }
    while (limit.room() != room) {
      LockSupport.parkNanos(WORK.toNanos());
    }
    assertThat(halts).isEmpty();
  }

  /** Gives the loop that answered each client. */
  private List<String> askAll() throws IOException {
    round++;
    for (int i = 0; i < CLIENTS; i++) {
      String request = Wire.request("POST", "/", "", i + "-" + round);
      sockets.get(i).getOutputStream().write(request.getBytes(US_ASCII));
    }
    List<String> loops = new ArrayList<>();
    for (int i = 0; i < CLIENTS; i++) {
      BufferedReader answer = answers.get(i);
      assertThat(answer.readLine()).isEqualTo("HTTP/1.1 200 OK");
      assertThat(answer.readLine()).startsWith("content-length: ");
      assertThat(answer.readLine()).isEmpty();
      assertThat(answer.readLine()).isEqualTo(i + "-" + round);
      loops.add(answer.readLine());
    }
    return loops;
  }

  private HttpServer serverOn(NettyLoop loop, ConnectionLimit limit) {
    NodeContext context = rig.edge.context().on(loop, rig.world.random());
    return new HttpServer(context, this, limit);
  }

  @SuppressWarnings("deprecation") // Its successor is another library.
  private static SslContext serverTls() throws GeneralSecurityException, IOException {
    var own = new io.netty.handler.ssl.util.SelfSignedCertificate();
    return SslContextBuilder.forServer(own.key(), own.cert()).build();
  }

  private static SocketFactory clientTls() throws GeneralSecurityException {
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
    return context.getSocketFactory();
  }

  @Override
  public Shortcut shortcut(Head head, Shortcut.Responder unused) {
    return (_, body, responder) -> {
      String loop = Thread.currentThread().getName();
      if (loop.equals(slowLoop)) {
        LockSupport.parkNanos(WORK.toNanos());
      }
      responder.send(new Buffer(), body.put(("\n" + loop + "\n").getBytes(US_ASCII)));
    };
  }

  @Override
  public Handler accept(RequestHead request) {
    throw new AssertionError("every request has a shortcut");
  }

  @Override
  public Budget budget() {
    return rig.api.budget();
  }
}
