package dev.flotilla.client;

import com.google.common.base.Suppliers;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.UncheckedIOException;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/** Whom HTTPS trusts: the authorities in {@code SSL_CERT_FILE}, or else the JDK's. */
public final class Trust {
  static final Supplier<SslContext> CONTEXT = Suppliers.memoize(Trust::load);

  /** The same trust, for the JDK's own HTTP client. */
  public static SSLContext forJdk() {
    return ((JdkSslContext) CONTEXT.get()).context();
  }

  private static SslContext load() {
    SslContextBuilder builder =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .endpointIdentificationAlgorithm("HTTPS");
    String file = System.getenv().getOrDefault("SSL_CERT_FILE", "");
    try {
      return (file.isEmpty() ? builder : builder.trustManager(new File(file))).build();
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Trust() {}
}
