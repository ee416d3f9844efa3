package dev.flotilla.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.protocol.NodeCalls;
import dev.flotilla.runtime.SqlThread;
import dev.flotilla.storage.FileChecks;
import dev.flotilla.storage.PrivateFiles;
import dev.flotilla.wire.catalog.NodeRecord;
import dev.flotilla.wire.status.Suspect;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts a database in quarantine when its SQL crashes this node, as its host or as the edge that
 * imports or dumps it. The thread that crashed may be the loop, so the network is of no use: the
 * other replicas each get a datagram, sealed with the node secret, and a host's next start finds a
 * file. Whoever hears of it so tells all hosts.
 */
final class CrashNotices {
  private static final Logger LOG = LoggerFactory.getLogger(CrashNotices.class);
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;
  private static final int MAX_BYTES = 1024;

  /** Room for clocks that differ. An older datagram is a replay. */
  private static final Duration MAX_AGE = Duration.ofMinutes(5);

  private final NodeContext context;
  private final Path file;
  private final DatagramSocket socket;
  private final SecretKey key;
  private final Map<String, NodeRecord> nodes = new ConcurrentHashMap<>();

  CrashNotices(NodeContext context, Path dataDir, DatagramSocket socket, String nodeSecret) {
    this.context = context;
    this.file = dataDir.resolve("crashed-sql");
    this.socket = socket;
    byte[] digest = Hashing.sha256().hashString("crash notice " + nodeSecret, UTF_8).asBytes();
    this.key = new SecretKeySpec(digest, "AES");
  }

  /** Call it once the host has started, and before it can be sent a query. */
  void start() throws IOException {
    context.loop().execute(() -> context.roster().watch(node -> nodes.put(node.getName(), node)));
    if (FileChecks.exists(file)) {
      quarantine(Suspect.parseFrom(Files.readAllBytes(file)));
      Files.delete(file);
    }
    Thread.ofPlatform().name("crash-notices").daemon().start(this::listen);
    Crashes.onSqlCrash(this::announce);
  }

  private void announce(SqlThread.Subject database) {
    byte[] suspect = describe(database.id(), database.name(), database.account());
    for (String replica : database.replicas()) {
      NodeRecord node = nodes.get(replica);
      if (node != null && !replica.equals(context.name())) {
        send(suspect, node);
      }
    }
    if (!context.self().has(Role.HOST)) {
      return;
    }
    try {
      PrivateFiles.write(file, suspect);
    } catch (IOException e) {
      LOG.error("Cannot note that the SQL of database {} crashed this node", database.id(), e);
    }
  }

  private byte[] describe(String id, String name, long account) {
    return Suspect.newBuilder()
        .setId(id)
        .setName(name)
        .setAccount(account)
        .setCrashedNode(context.name())
        .setCrashedAtMillis(context.loop().wallMillis())
        .build()
        .toByteArray();
  }

  private void send(byte[] suspect, NodeRecord to) {
    try {
      byte[] sealed = seal(suspect);
      var address = new InetSocketAddress(to.getHost(), to.getPort());
      socket.send(new DatagramPacket(sealed, sealed.length, address));
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      LOG.error("Cannot tell {} of the crash", to.getName(), e);
    }
  }

  private void listen() {
    try {
      seal(describe("", "", 0)); // Loads the classes now, so that a crash does not wait for them.
      while (true) {
        DatagramPacket packet = new DatagramPacket(new byte[MAX_BYTES], MAX_BYTES);
        socket.receive(packet);
        accept(packet.getData(), packet.getLength());
      }
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private void accept(byte[] sealed, int length) {
    Suspect suspect;
    try {
      Cipher cipher = cipher(Cipher.DECRYPT_MODE, sealed);
      suspect = Suspect.parseFrom(cipher.doFinal(sealed, NONCE_BYTES, length - NONCE_BYTES));
    } catch (GeneralSecurityException | IOException | RuntimeException notOfThisFleet) {
      return;
    }
    if (context.loop().wallMillis() - suspect.getCrashedAtMillis() < MAX_AGE.toMillis()) {
      quarantine(suspect);
    }
  }

  /** Every host is told, since the account could go on with a database that others keep. */
  private void quarantine(Suspect suspect) {
    context
        .loop()
        .execute(() ->
            context
                .topology()
                .with(Role.HOST)
                .forEach(
                    host -> context.network().send(host.name(), NodeCalls.QUARANTINE, suspect)));
  }

  private byte[] seal(byte[] suspect) throws GeneralSecurityException {
    byte[] nonce = new byte[NONCE_BYTES];
    new SecureRandom().nextBytes(nonce);
    return Bytes.concat(nonce, cipher(Cipher.ENCRYPT_MODE, nonce).doFinal(suspect));
  }

  private Cipher cipher(int mode, byte[] startsWithNonce) throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, key, new GCMParameterSpec(TAG_BITS, startsWithNonce, 0, NONCE_BYTES));
    return cipher;
  }
}
