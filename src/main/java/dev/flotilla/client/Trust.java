package dev.flotilla.client;

import com.google.common.base.Suppliers;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.io.UncheckedIOException;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;

/** Whom HTTPS trusts: the authorities in {@code SSL_CERT_FILE}, or else the JDK's. */
final class Trust {
  static final Supplier<SslContext> CONTEXT = Suppliers.memoize(Trust::load);

  private static SslContext load() {
    SslContextBuilder builder =
        SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
    String file = System.getenv().getOrDefault("SSL_CERT_FILE", "");
    try {
      return (file.isEmpty() ? builder : builder.trustManager(new File(file))).build();
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Trust() {}
}
