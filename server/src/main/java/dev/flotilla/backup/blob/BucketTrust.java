package dev.flotilla.backup.blob;

import dev.flotilla.runtime.Failure.Code;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * The authorities that may vouch for a bucket, or for a sign-in provider: the JDK's, and those in
 * {@code SSL_CERT_FILE}. An operator sets that variable to reach a fleet, which must not shut a
 * public bucket out.
 */
public final class BucketTrust {
  private BucketTrust() {}

  public static TrustManager[] managers() {
    return managers(System.getenv().getOrDefault("SSL_CERT_FILE", ""));
  }

  static TrustManager[] managers(String file) {
    try {
      TrustManager[] ofJdk = managersOf(null);
      if (file.isEmpty()) {
        return ofJdk;
      }
      List<Certificate> authorities =
          new ArrayList<>(List.of(((X509TrustManager) ofJdk[0]).getAcceptedIssuers()));
      try (InputStream input = Files.newInputStream(Path.of(file))) {
        authorities.addAll(CertificateFactory.getInstance("X.509").generateCertificates(input));
      }
      KeyStore all = KeyStore.getInstance(KeyStore.getDefaultType());
      all.load(null, null);
      for (int i = 0; i < authorities.size(); i++) {
        all.setCertificateEntry("authority-" + i, authorities.get(i));
      }
      return managersOf(all);
    } catch (IOException | GeneralSecurityException e) {
      throw Code.BAD_REQUEST.because("the authorities in SSL_CERT_FILE cannot be read: " + e);
    }
  }

  private static TrustManager[] managersOf(@Nullable KeyStore authorities)
      throws GeneralSecurityException {
    var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(authorities);
    return factory.getTrustManagers();
  }
}
