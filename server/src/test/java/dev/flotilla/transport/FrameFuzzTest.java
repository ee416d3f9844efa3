package dev.flotilla.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.MessageLite;
import dev.flotilla.fuzz.Fuzz;
import dev.flotilla.fuzz.Mutator;
import dev.flotilla.runtime.FleetLevel;
import dev.flotilla.runtime.Release;
import dev.flotilla.wire.transport.Hello;
import dev.flotilla.wire.transport.Welcome;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Sends damaged frames to a node's port, from a stranger and from a peer with the secret. */
class FrameFuzzTest {
  private static final String SECRET = "secret";
  private static final BytesValue BODY = BytesValue.of(ByteString.copyFromUtf8("body"));
  private static final byte[] TRAFFIC =
      Bytes.concat(
          frame(FrameSocket.PING, 0, BytesValue.getDefaultInstance()),
          frame(
              FrameSocket.PART,
              0,
              ByteBuffer.allocate(Parts.PREFIX_BYTES).putInt(BODY.getSerializedSize()).array()),
          frame(FrameSocket.CALL, TestNode.ECHO.number(), BODY),
          frame(FrameSocket.MESSAGE, TestNode.NOTE.number(), BODY));

  @AutoClose
  private final TestNode node =
      new TestNode(
          new Identity("b", SECRET, null), 0, Map.of("a", new InetSocketAddress("127.0.0.1", 0)));

  private final Handshake handshake =
      new Handshake("a", Set.of("b"), SECRET, FleetLevel.inMemory(Release.THIS));

  @AfterEach
  void theNodeStillServes() throws IOException {
    node.notes.clear();
    try (Socket socket = trusted()) {
      finish(socket, TRAFFIC);
    }
    assertThat(node.notes).containsExactly("a: body");
  }

  @Test
  void aStrangerWhoReplaysAHandshakeIsNeverHeard() throws IOException {
    Hello hello = handshake.hello("b", Method.Lane.REQUEST.name());
    byte[] overheard;
    try (Socket socket = connect()) {
      overheard =
          Bytes.concat(
              frame(FrameSocket.HELLO, 0, hello),
              frame(FrameSocket.PROOF, 0, handshake.prove(hello, greet(socket, hello))),
              TRAFFIC);
    }
    Fuzz.run(
        "handshakes",
        2_000,
        random -> {
          try (Socket socket = connect()) {
            finish(socket, Mutator.mutate(random, overheard));
          }
          assertThat(node.notes).isEmpty();
        });
  }

  @Test
  void aPeersDamagedFramesEndOnlyItsConnection() {
    Fuzz.run(
        "node messages",
        2_000,
        random -> {
          try (Socket socket = trusted()) {
            finish(socket, Mutator.mutate(random, TRAFFIC));
          }
          node.notes.clear();
        });
  }

  @Test
  void aNewerProtocolIsRefusedByItsVersion() throws IOException {
    Hello hello = handshake.hello("b", Method.Lane.REQUEST.name());
    int own = hello.getVersion();
    try (Socket socket = connect()) {
      assertThat(greet(socket, hello.toBuilder().setVersion(own + 1).build()).getRefusal())
          .contains("protocol versions " + (own + 1) + " and " + own);
    }
  }

  private Socket connect() throws IOException {
    Socket socket = new Socket(node.address.getAddress(), node.address.getPort());
    socket.setTcpNoDelay(true);
    socket.setSoLinger(true, 0); // A long run would otherwise use up the ports.
    return socket;
  }

  private Socket trusted() throws IOException {
    Socket socket = connect();
    Hello hello = handshake.hello("b", Method.Lane.REQUEST.name());
    socket
        .getOutputStream()
        .write(frame(FrameSocket.PROOF, 0, handshake.prove(hello, greet(socket, hello))));
    return socket;
  }

  private static Welcome greet(Socket socket, Hello hello) throws IOException {
    socket.getOutputStream().write(frame(FrameSocket.HELLO, 0, hello));
    DataInputStream in = new DataInputStream(socket.getInputStream());
    int length = in.readInt();
    in.skipNBytes(1 + Long.BYTES + Short.BYTES);
    return Welcome.parseFrom(in.readNBytes(length));
  }

  /** Sends the bytes, and waits until the node has dealt with them all. */
  private void finish(Socket socket, byte[] bytes) throws IOException {
    try {
      socket.getOutputStream().write(bytes);
      socket.shutdownOutput();
      socket.getInputStream().readAllBytes();
    } catch (SocketException _) {
      // The node has hung up first.
    }
    assertThat(node.halts).isEmpty();
  }

  private static byte[] frame(byte kind, int method, MessageLite message) {
    return frame(kind, method, message.toByteArray());
  }

  private static byte[] frame(byte kind, int method, byte[] body) {
    ByteBuffer head = ByteBuffer.allocate(15).putInt(body.length).put(kind).putLong(1);
    return Bytes.concat(head.putShort((short) method).array(), body);
  }
}
