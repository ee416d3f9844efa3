package dev.flotilla.node;

import dev.flotilla.node.CertificateWatch.Loaded;
import dev.flotilla.storage.FileChecks;
import dev.flotilla.storage.PrivateFiles;
import dev.flotilla.transport.Identity;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.List;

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

  List<Path> ofNode(String node) {
    return List.of(certificate(node), key(node), authority());
  }

  /** An edge presents the operator's certificate if there is one, and otherwise its own. */
  List<Path> ofEdge(FleetFile fleet, String node) {
    FleetFile.Https https = fleet.https();
    return https == null
        ? ofNode(node)
        : List.of(folder.resolve(https.certificate()), folder.resolve(https.key()));
  }

  public Identity.Tls betweenNodes(String node) throws IOException {
    return new Identity.Tls(dialling(node).context(), accepting(node).context());
  }

  /** Peers are known by node name, which the transport checks, and not by host name. */
  Loaded dialling(String node) throws IOException {
    Credential own = own(node);
    return trustingFleet(own, own.client().endpointIdentificationAlgorithm(null));
  }

  Loaded accepting(String node) throws IOException {
    Credential own = own(node);
    return trustingFleet(own, own.server().clientAuth(ClientAuth.REQUIRE));
  }

  Loaded forClients(FleetFile fleet, String node) throws IOException {
    List<Path> files = ofEdge(fleet, node);
    Credential shown =
        fleet.https() == null ? own(node) : Credential.read(files.get(0), files.get(1));
    // Netty's native engine stops sending once a client has, and so would drop that one's answer.
    SslContextBuilder builder = shown.server().sslProvider(SslProvider.JDK);
    return new Loaded(builder.build(), List.of(shown.certificate()));
  }

  private Loaded trustingFleet(Credential own, SslContextBuilder builder) throws IOException {
    List<X509Certificate> trusted = Credential.readChain(authority());
    return new Loaded(
        builder.trustManager(trusted).protocols(TLS_1_3).build(),
        List.of(own.certificate(), trusted.getFirst()));
  }

  /** Finds at once, and in plain words, what would otherwise fail every handshake. */
  private Credential own(String node) throws IOException {
    if (!FileChecks.exists(certificate(node))) {
      throw new IOException(
          "%s needs TLS, but %s does not exist; issue it with `flotilla fleet init`, or set node_tls and edge_tls to false"
              .formatted(node, certificate(node)));
    }
    PrivateFiles.checkOwnerOnly(key(node));
    Credential own = Credential.read(certificate(node), key(node));
    try {
      own.certificate().checkValidity();
      own.certificate().verify(Credential.readChain(authority()).getFirst().getPublicKey());
      if (!own.certificate().getSubjectX500Principal().equals(Identity.subject(node))) {
        throw new GeneralSecurityException("it is another node's");
      }
      return own;
    } catch (GeneralSecurityException e) {
      throw new IOException(
          "%s is not a current certificate of %s from this fleet's authority (%s); issue another with `flotilla fleet init`"
              .formatted(certificate(node), node, e.getMessage()),
          e);
    }
  }
}
