package dev.flotilla.node.keys;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Suppliers;
import dev.flotilla.auth.KeySet;
import dev.flotilla.backup.blob.BucketTrust;
import dev.flotilla.edge.JwksOrigins.Place;
import dev.flotilla.edge.operation.ProviderKeys;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.PrematureChannelClosureException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.Proxy;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/**
 * Gets a JWKS from a URL that a tenant has chosen. It resolves the name once, checks every address,
 * and connects to one of those, so a name cannot change between the check and the call. It follows
 * no redirect, and no failure quotes the answer. Thread-safe.
 */
public final class KeyFetcher implements ProviderKeys.Fetcher {
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final int MAX_BYTES = 64 << 10;
  private static final Duration OWN_ADDRESSES_LAST = Duration.ofMinutes(1);

  /** Gives a name's addresses. It blocks. */
  interface Resolver {
    List<InetAddress> resolve(String host) throws IOException;
  }

  private final Resolver resolver;
  private final Supplier<Set<InetAddress>> ownAddresses;
  private final Supplier<SSLSocketFactory> tls = Suppliers.memoize(KeyFetcher::trusting);

  /** {@code ownHosts} are the fleet's nodes, and may change on another thread. */
  public KeyFetcher(Collection<String> ownHosts) {
    this(host -> List.of(InetAddress.getAllByName(host)), ownHosts);
  }

  KeyFetcher(Resolver resolver, Collection<String> ownHosts) {
    this.resolver = resolver;
    this.ownAddresses =
        Suppliers.memoizeWithExpiration(() -> resolveAll(ownHosts), OWN_ADDRESSES_LAST);
  }

  @Override
  public CompletableFuture<KeySet> fetch(Place place) {
    CompletableFuture<KeySet> keys = new CompletableFuture<>();
    Thread thread =
        Thread.startVirtualThread(() -> {
          try {
            keys.complete(KeySet.parse(get(place)));
          } catch (IOException e) {
            keys.completeExceptionally(
                problem("it is out of reach, or its certificate is not trusted"));
          } catch (RuntimeException e) {
            keys.completeExceptionally(e);
          }
        });
    CompletableFuture.delayedExecutor(PATIENCE.toMillis(), MILLISECONDS)
        .execute(() -> {
          keys.completeExceptionally(
              problem("it did not answer in " + PATIENCE.toSeconds() + " s"));
          thread.interrupt(); // That closes a virtual thread's socket.
        });
    return keys;
  }

  /** The addresses that may be called, which are all of the host's or none. */
  List<InetAddress> addressesOf(Place place) throws IOException {
    List<InetAddress> addresses = resolver.resolve(place.host());
    for (InetAddress address : addresses) {
      if (!place.isNamed()
          && (!PublicAddresses.includes(address)
              || NetworkInterface.getByInetAddress(address) != null
              || ownAddresses.get().contains(address))) {
        // The same failure as for an unknown name, so that a tenant learns no private ones.
        throw new IOException("the address is not public");
      }
    }
    return addresses;
  }

  private String get(Place place) throws IOException {
    try (Socket plain = connect(addressesOf(place), place.port());
        Socket socket = place.isSecure() ? secure(plain, place) : plain) {
      String host =
          place.host() + (place.port() == (place.isSecure() ? 443 : 80) ? "" : ":" + place.port());
      String request =
          """
          GET %s HTTP/1.1\r
          Host: %s\r
          Accept: application/json\r
          User-Agent: flotilla\r
          Connection: close\r
          \r
          """
              .formatted(place.target(), host);
      socket.getOutputStream().write(request.getBytes(US_ASCII));
      return bodyOf(socket.getInputStream());
    }
  }

  /** A host may have addresses of a family that this machine cannot reach. */
  private static Socket connect(List<InetAddress> addresses, int port) throws IOException {
    IOException last = new IOException("the host has no address");
    for (InetAddress address : addresses) {
      Socket socket = new Socket(Proxy.NO_PROXY);
      try {
        socket.connect(new InetSocketAddress(address, port), (int) PATIENCE.toMillis() / 2);
        return socket;
      } catch (IOException e) {
        socket.close();
        last = e;
      }
    }
    throw last;
  }

  private Socket secure(Socket plain, Place place) throws IOException {
    SSLSocket socket =
        (SSLSocket)
            tls.get().createSocket(plain, place.host(), place.port(), /* autoClose= */ true);
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    socket.setSSLParameters(parameters);
    return socket;
  }

  private static SSLSocketFactory trusting() {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(/* km= */ null, BucketTrust.managers(), /* random= */ null);
      return context.getSocketFactory();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK has no TLS", e);
    }
  }

  private static String bodyOf(InputStream input) throws IOException {
    EmbeddedChannel decoder =
        new EmbeddedChannel(new HttpResponseDecoder(), new HttpObjectAggregator(MAX_BYTES));
    try {
      byte[] piece = new byte[8 << 10];
      while (decoder.isOpen() && decoder.inboundMessages().isEmpty()) {
        int length = input.read(piece);
        if (length < 0) {
          decoder.finish();
        } else {
          decoder.writeInbound(Unpooled.copiedBuffer(piece, 0, length));
        }
      }
      if (decoder.inboundMessages().peek() instanceof FullHttpResponse answer
          && answer.decoderResult().isSuccess()
          && answer.status().equals(HttpResponseStatus.OK)) {
        return answer.content().toString(UTF_8);
      }
      throw problem("it did not answer with status 200");
    } catch (TooLongFrameException e) {
      throw problem("its answer is over " + MAX_BYTES + " bytes");
    } catch (PrematureChannelClosureException e) {
      throw new IOException(e);
    } finally {
      decoder.releaseInbound();
      var _ = decoder.close();
    }
  }

  private Set<InetAddress> resolveAll(Collection<String> hosts) {
    Set<InetAddress> addresses = new HashSet<>();
    for (String host : hosts) {
      try {
        addresses.addAll(resolver.resolve(host));
      } catch (IOException _) {
        // A node that has no address cannot be reached at one.
      }
    }
    return addresses;
  }

  private static Failure problem(String reason) {
    return Code.UNAVAILABLE.because(reason);
  }
}
