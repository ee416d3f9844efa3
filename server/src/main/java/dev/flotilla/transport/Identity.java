package dev.flotilla.transport;

import io.netty.handler.ssl.SslContext;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/**
 * What a node shows its peers.
 *
 * @param secret what the nodes of one fleet share
 * @param tls null for plain text
 */
public record Identity(String name, String secret, @Nullable Tls tls) {
  /** Mutual TLS. Each context presents this node's certificate, and trusts the fleet's alone. */
  public record Tls(SslContext dialling, SslContext accepting) {}

  /** The subject of a node's certificate. */
  public static X500Principal subject(String node) {
    return new X500Principal("CN=" + node);
  }

  @Override
  public String toString() {
    return name;
  }
}
