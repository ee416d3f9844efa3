package dev.flotilla.node;

import dev.flotilla.storage.PrivateFiles;
import dev.flotilla.transport.Identity;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;

/**
 * The files for TLS that stand beside a fleet file: {@code ca.crt}, the fleet's authority, and for
 * each node {@code NAME.node.crt} and {@code NAME.node.key}. {@link Authority} writes them.
 */
public record Certificates(Path folder) {
  private static final String TLS_1_3 = "TLSv1.3";

  Path authority() {
    return folder.resolve("ca.crt");
  }

  Path certificate(String node) {
    return folder.resolve(node + ".node.crt");
  }

  Path key(String node) {
    return folder.resolve(node + ".node.key");
  }

  public Identity.Tls betweenNodes(String node) throws IOException {
    checkOwn(node);
    File certificate = certificate(node).toFile();
    File key = key(node).toFile();
    // Peers are known by node name, which the transport checks, and not by host name.
    SslContextBuilder dialling =
        SslContextBuilder.forClient()
            .keyManager(certificate, key)
            .endpointIdentificationAlgorithm(null);
    SslContextBuilder accepting =
        SslContextBuilder.forServer(certificate, key).clientAuth(ClientAuth.REQUIRE);
    return new Identity.Tls(
        dialling.trustManager(authority().toFile()).protocols(TLS_1_3).build(),
        accepting.trustManager(authority().toFile()).protocols(TLS_1_3).build());
  }

  /** An edge presents the operator's certificate if there is one, and otherwise its own. */
  SslContext forClients(FleetFile fleet, String node) throws IOException {
    FleetFile.Https https = fleet.https();
    if (https == null) {
      checkOwn(node);
      return SslContextBuilder.forServer(certificate(node).toFile(), key(node).toFile()).build();
    }
    File chain = folder.resolve(https.certificate()).toFile();
    return SslContextBuilder.forServer(chain, folder.resolve(https.key()).toFile()).build();
  }

  /** Finds at the start, and in plain words, what would otherwise fail every handshake. */
  private void checkOwn(String node) throws IOException {
    if (Files.notExists(certificate(node))) {
      throw new IOException(
          "%s needs TLS, but %s does not exist; issue it with `flotilla fleet init`, or set node_tls and edge_tls to false"
              .formatted(node, certificate(node)));
    }
    PrivateFiles.checkOwnerOnly(key(node));
    try {
      X509Certificate own = read(certificate(node));
      own.checkValidity();
      own.verify(read(authority()).getPublicKey());
      if (!own.getSubjectX500Principal().equals(Identity.subject(node))) {
        throw new GeneralSecurityException("it is another node's");
      }
    } catch (GeneralSecurityException e) {
      throw new IOException(
          "%s is not a current certificate of %s from this fleet's authority (%s); issue another with `flotilla fleet init`"
              .formatted(certificate(node), node, e.getMessage()),
          e);
    }
  }

  static X509Certificate read(Path file) throws IOException, GeneralSecurityException {
    try (InputStream in = Files.newInputStream(file)) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
    }
  }
}
