package dev.flotilla.node;

import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;

/** A key, and the chain of certificates that begins with its own. */
record Credential(PrivateKey key, List<X509Certificate> chain) {
  /** Refuses a pair that does not match, as it is while one file of two has been replaced. */
  static Credential read(Path chainFile, Path keyFile) throws IOException {
    Credential credential = new Credential(readKey(keyFile), readChain(chainFile));
    if (!credential.isPair()) {
      throw new IOException(keyFile + " is not the key of " + chainFile);
    }
    return credential;
  }

  X509Certificate certificate() {
    return chain.getFirst();
  }

  SslContextBuilder server() {
    return SslContextBuilder.forServer(key, chain);
  }

  SslContextBuilder client() {
    return SslContextBuilder.forClient().keyManager(key, chain);
  }

  private boolean isPair() {
    try {
      Signature signature =
          Signature.getInstance(
              switch (key.getAlgorithm()) {
                case "EC", "ECDSA" -> "SHA256withECDSA";
                case "RSA" -> "SHA256withRSA";
                default -> key.getAlgorithm();
              });
      signature.initSign(key);
      byte[] signed = signature.sign();
      signature.initVerify(certificate().getPublicKey());
      return signature.verify(signed);
    } catch (GeneralSecurityException ofAnotherKind) {
      return false;
    }
  }

  static List<X509Certificate> readChain(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      List<X509Certificate> chain =
          CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (chain.isEmpty()) {
        throw new CertificateException("it is empty");
      }
      return chain;
    } catch (CertificateException e) {
      throw new IOException(file + " holds no certificate: " + e.getMessage(), e);
    }
  }

  private static PrivateKey readKey(Path file) throws IOException {
    try (PEMParser pem =
        new PEMParser(Files.newBufferedReader(file, StandardCharsets.ISO_8859_1))) {
      for (Object next; (next = pem.readObject()) != null; ) {
        if (next instanceof PrivateKeyInfo key) {
          return new JcaPEMKeyConverter().getPrivateKey(key);
        }
      }
    }
    throw new IOException(file + " holds no private key in PKCS #8");
  }

  @Override
  public String toString() {
    return certificate().getSubjectX500Principal().getName();
  }
}
