package dev.flotilla.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.net.InetAddresses;
import dev.flotilla.storage.FileChecks;
import dev.flotilla.storage.PrivateFiles;
import dev.flotilla.transport.Identity;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.net.URI;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A fleet's own certificate authority. Its key stays in the operator's folder, off every node. */
public final class Authority {
  private static final Duration OWN_LIFE = Duration.ofDays(20 * 365);
  private static final Duration NODE_LIFE = Duration.ofDays(2 * 365);

  /**
   * Each lasts up to this much longer, so that a fleet that nobody renews does not stop at once.
   */
  private static final Duration SPREAD = Duration.ofDays(180);

  private static final Duration CLOCK_SKEW = Duration.ofDays(1);

  private final FleetFile fleet;
  private final Path certificateFile;
  private final Path keyFile;

  /** The authority in {@code folder}. It is made when it first issues a certificate. */
  public Authority(FleetFile fleet, Path folder) {
    this.fleet = fleet;
    this.certificateFile = new Certificates(folder).authority();
    this.keyFile = folder.resolve("ca.key");
  }

  /** Writes a fresh key and certificate for the node, and the authority's own certificate. */
  public void issue(NodeEntry node, Path folder) throws IOException {
    try {
      if (!FileChecks.exists(certificateFile)) {
        certifySelf(newKeys());
      }
      Credential authority = current();
      X509Certificate own = authority.certificate();
      Duration life = NODE_LIFE.plusSeconds(new SecureRandom().nextLong(SPREAD.toSeconds()));
      KeyPair keys = newKeys();
      KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
      X509v3CertificateBuilder certificate =
          draft(own.getSubjectX500Principal(), Identity.subject(node.name()), keys, life)
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(Extension.subjectAlternativeName, false, names(node))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(own.getPublicKey()));
      Certificates target = new Certificates(folder);
      write(
          keys,
          target.key(node.name()),
          certificate,
          authority.key(),
          target.certificate(node.name()));
      writePem(target.authority(), own);
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot issue a certificate from " + certificateFile + ": " + e, e);
    }
  }

  /**
   * The authority's certificate is signed again if it would not outlast a node's. Its key stays, so
   * the certificates that it has issued stay valid.
   */
  private Credential current()
      throws IOException, GeneralSecurityException, OperatorCreationException {
    Credential own = Credential.read(certificateFile, keyFile);
    Instant needed = Instant.now().plus(NODE_LIFE).plus(SPREAD);
    if (own.certificate().getNotAfter().toInstant().isAfter(needed)) {
      return own;
    }
    certifySelf(new KeyPair(own.certificate().getPublicKey(), own.key()));
    return Credential.read(certificateFile, keyFile);
  }

  private void certifySelf(KeyPair keys)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    X500Principal name = new X500Principal("O=Flotilla, CN=Fleet authority");
    X509v3CertificateBuilder certificate =
        draft(name, name, keys, OWN_LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    write(keys, keyFile, certificate, keys.getPrivate(), certificateFile);
  }

  /** Every name by which a client may reach the node. */
  private GeneralNames names(NodeEntry node) {
    List<String> hosts = new ArrayList<>(List.of(node.host()));
    if (node.publicUrl() != null) {
      hosts.add(URI.create(node.publicUrl()).getHost().replaceAll("[\\[\\]]", ""));
    }
    if (node.httpPort() != null && fleet.domain() != null) {
      hosts.add("*." + fleet.domain());
    }
    return new GeneralNames(hosts.stream().map(Authority::name).toArray(GeneralName[]::new));
  }

  private static GeneralName name(String host) {
    int kind = InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName;
    return new GeneralName(kind, host);
  }

  private static X509v3CertificateBuilder draft(
      X500Principal issuer, X500Principal subject, KeyPair keys, Duration life)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, new SecureRandom()),
            Date.from(now.minus(CLOCK_SKEW)),
            Date.from(now.plus(life)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static void write(
      KeyPair keys, Path keyFile, X509v3CertificateBuilder draft, PrivateKey signer, Path file)
      throws IOException, OperatorCreationException {
    writePem(keyFile, new JcaPKCS8Generator(keys.getPrivate(), /* encryptor= */ null).generate());
    writePem(file, draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer)));
  }

  private static void writePem(Path file, Object object) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter pem = new JcaPEMWriter(text)) {
      pem.writeObject(object);
    }
    PrivateFiles.write(file, text.toString().getBytes(US_ASCII));
  }
}
