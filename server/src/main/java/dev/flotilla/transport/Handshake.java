package dev.flotilla.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.flotilla.runtime.FleetLevel;
import dev.flotilla.wire.catalog.NodeRecord;
import dev.flotilla.wire.transport.Hello;
import dev.flotilla.wire.transport.Proof;
import dev.flotilla.wire.transport.Welcome;
import dev.flotilla.wire.transport.WelcomeOrBuilder;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Two nodes prove to each other that they hold the fleet's secret, without sending it. Each signs
 * both nonces, both names, both levels and its own side, so a proof is of no use on another
 * connection or in the other direction. Later frames are protected only by TLS, if the connection
 * has it.
 */
final class Handshake {
  /**
   * The version tells apart the releases that had no levels. Later changes are told apart by their
   * level.
   */
  private static final int VERSION = 4;

  private static final int NONCE_BYTES = 16;
  private static final byte DIALLER = 'd';
  private static final byte ACCEPTOR = 'a';

  final LevelExchange levels;

  private final SecureRandom random = new SecureRandom();
  private final long process = random.nextLong();
  private final String self;
  private final Set<String> nodes;
  private final HashFunction hmac;
  private @Nullable NodeRecord record;

  Handshake(String self, Set<String> nodes, String secret, FleetLevel level) {
    this.levels = new LevelExchange(level);
    this.self = self;
    this.nodes = nodes;
    this.hmac = Hashing.hmacSha256(secret.getBytes(UTF_8));
  }

  void introduceAs(NodeRecord published) {
    record = published;
  }

  Hello hello(String peer, String lane) {
    Hello.Builder hello =
        record == null ? Hello.newBuilder() : Hello.newBuilder().setRecord(record);
    return hello
        .setVersion(VERSION)
        .setFrom(self)
        .setTo(peer)
        .setLane(lane)
        .setNonce(nonce())
        .setLevels(levels.own())
        .setProcess(process)
        .build();
  }

  Welcome welcome(Hello hello) {
    Welcome.Builder welcome = Welcome.newBuilder();
    if (hello.getVersion() != VERSION) {
      welcome.setRefusal(
          "the nodes speak protocol versions %s and %s".formatted(hello.getVersion(), VERSION));
    } else if (!hello.getTo().equals(self) || !mayConnect(hello)) {
      welcome.setRefusal("the nodes' fleet files disagree on names or addresses");
    } else {
      welcome.setNonce(nonce()).setLevels(levels.own());
      welcome.setProof(ByteString.copyFrom(sign(ACCEPTOR, hello, welcome)));
    }
    return welcome.build();
  }

  /** Checks the acceptor's proof, and gives the dialler's. */
  Proof prove(Hello hello, Welcome welcome) throws IOException {
    if (!welcome.getRefusal().isEmpty()) {
      throw new IOException(welcome.getRefusal());
    }
    check(welcome.getProof(), sign(ACCEPTOR, hello, welcome));
    byte[] proof = sign(DIALLER, hello, welcome);
    return Proof.newBuilder().setProof(ByteString.copyFrom(proof)).build();
  }

  void verify(Hello hello, Welcome welcome, Proof proof) throws IOException {
    check(proof.getProof(), sign(DIALLER, hello, welcome));
  }

  private boolean mayConnect(Hello hello) {
    return nodes.contains(hello.getFrom()) || hello.getRecord().getName().equals(hello.getFrom());
  }

  private static void check(ByteString given, byte[] expected) throws IOException {
    if (!MessageDigest.isEqual(given.toByteArray(), expected)) {
      throw new IOException("it does not hold this fleet's node secret");
    }
  }

  private byte[] sign(byte side, Hello hello, WelcomeOrBuilder welcome) {
    return hmac.newHasher()
        .putByte(side)
        .putInt(hello.getSerializedSize())
        .putBytes(hello.toByteArray())
        .putInt(welcome.getNonce().size())
        .putBytes(welcome.getNonce().toByteArray())
        .putBytes(welcome.getLevels().toByteArray())
        .hash()
        .asBytes();
  }

  private ByteString nonce() {
    byte[] nonce = new byte[NONCE_BYTES];
    random.nextBytes(nonce);
    return ByteString.copyFrom(nonce);
  }
}
