package dev.flotilla.edge.http;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.flotilla.edge.http.parse.Head;
import dev.flotilla.limits.Tenant;
import dev.flotilla.limits.guard.MemoryGuard;
import dev.flotilla.runtime.Failure.Code;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The head of a request. Whatever is absent reads as empty. */
public final class RequestHead implements Service.Client {

  private static final Splitter SEGMENTS = Splitter.on('/').omitEmptyStrings();
  private static final CharMatcher HEX = CharMatcher.anyOf("0123456789abcdef").precomputed();
  private static final CharMatcher NAME =
      CharMatcher.inRange('a', 'z').or(CharMatcher.anyOf("0123456789.-")).precomputed();
  private static final Pattern SIZE = Pattern.compile("\\d{1,20}[A-Za-z]{1,3}");

  /** A target may be a whole URL, whose host then replaces the header's (RFC 9112, 3.2.2). */
  private static final Pattern ORIGIN = Pattern.compile("(?i)https?://([^/?#@]++)(?!@)");

  private static final Splitter ITEMS = Splitter.on(',').trimResults().omitEmptyStrings();
  private static final int MAX_NAME_LENGTH = 64;
  private static final int MAX_SHOWN_SEGMENTS = 10;
  private static final int PART_BYTES = 128;

  private final Head head;
  private final HttpHeaders headers = new DefaultHttpHeaders();
  private final HttpConnection connection;
  private final Channel channel;
  private final QueryStringDecoder uri;
  private final List<String> path;

  RequestHead(Head head, HttpConnection connection) {
    this.connection = connection;
    this.channel = connection.channel();
    this.head = head;
    head.forEachField(headers::add);
    String target = head.target();
    Matcher origin = ORIGIN.matcher(target);
    if (origin.lookingAt()) {
      headers.set(HttpHeaderNames.HOST, origin.group(1));
      target = target.substring(origin.end());
    }
    this.uri = new QueryStringDecoder(target);
    this.path = SEGMENTS.splitToList(uri.rawPath());
  }

  /** False once the client is known to have hung up. A change needs more: see {@link Sender}. */
  @Override
  public boolean isAwaited() {
    return channel.isActive();
  }

  /** Says whose request it is, so that they answer for its memory. Call it on its own loop. */
  public void chargeTo(Tenant tenant) {
    connection.tab.chargeTo(tenant);
  }

  /** The same, and throws if the node has barred them. */
  public void admit(Tenant tenant) {

    chargeTo(tenant);
    if (connection.tab.isBarred()) {
      throw MemoryGuard.REFUSAL;
    }
  }

  @Override
  public HangUpCheck hangUpCheck() {
    return connection.hangUpCheck;
  }

  @Override
  public OptionalLong arrivedNanos() {
    return connection.arrivedNanos();
  }

  public Sender sender() {
    return connection.senderOf(this);
  }

  /** A {@code HEAD} reads as a {@code GET}. The server leaves the answer's body out. */
  public String method() {
    return wantsBody() ? head.method() : "GET";
  }

  boolean wantsBody() {
    return !head.method().equals("HEAD");
  }

  HttpVersion version() {
    return head.isHttp10() ? HttpVersion.HTTP_1_0 : HttpVersion.HTTP_1_1;
  }

  FullHttpRequest toHandshake() {
    FullHttpRequest handshake = new DefaultFullHttpRequest(version(), HttpMethod.GET, "/");
    handshake.headers().set(headers);
    // Netty reads only the first line of each.
    for (CharSequence name :
        List.of(HttpHeaderNames.CONNECTION, HttpHeaderNames.SEC_WEBSOCKET_PROTOCOL)) {
      if (headers.contains(name)) {
        handshake.headers().set(name, String.join(", ", list(name)));
      }
    }
    return handshake;
  }

  /** The segments of the path. No name needs an escape, so none is decoded. */
  public List<String> path() {
    return path;
  }

  /** Whether {@code text} looks like a name, a number or a size. No token or secret does. */
  public static boolean isPlain(String text) {
    if (text.isEmpty() || text.length() > MAX_NAME_LENGTH) {
      return false;
    }
    return NAME.matchesAllOf(text) ? !isLikeSecret(text) : SIZE.matcher(text).matches();
  }

  /** Whether {@code text} has the form of a generated secret, which a name may have too. */
  public static boolean isLikeSecret(String text) {
    return text.length() == MAX_NAME_LENGTH && HEX.matchesAllOf(text);
  }

  /** The path for a log, where a token that strayed into it must not show. */
  public String safePath() {
    return safePath(RequestHead::isPlain);
  }

  public String safePath(Predicate<String> isShown) {
    StringJoiner shown = new StringJoiner("/", "/", "");
    for (int i = 0; i < Math.min(path.size(), MAX_SHOWN_SEGMENTS); i++) {
      shown.add(isShown.test(path.get(i)) ? path.get(i) : "*");
    }
    return shown.toString();
  }

  /** The IP address at the other end of the connection. */
  public String address() {
    return channel.remoteAddress() instanceof InetSocketAddress peer ? peer.getHostString() : "";
  }

  /** Whether its host is the very socket that it came to, in the clear. */
  public boolean namesOwnAddress() {
    if (!(connection.channel().localAddress() instanceof InetSocketAddress own)
        || connection.channel().pipeline().get(SslHandler.class) != null) {
      return false;
    }
    String host = header(HttpHeaderNames.HOST);
    return host.equals(NetUtil.toSocketAddressString(own))
        || (own.getAddress().isLoopbackAddress() && host.equals("localhost:" + own.getPort()));
  }

  /** Whether it is HTTP/1.1, and has no fields but some of these, in this order and spelling. */
  public boolean hasOnlyFields(List<String> expected) {
    List<String> names = headers.entries().stream().map(Map.Entry::getKey).toList();
    return !head.isHttp10() && expected.stream().filter(names::contains).toList().equals(names);
  }

  public boolean acceptsGzip() {
    return headers.containsValue(HttpHeaderNames.ACCEPT_ENCODING, "gzip", true);
  }

  public String header(CharSequence name) {
    return headers.get(name, "");
  }

  /** The items of a header that is a list, on however many lines it came. */
  public List<String> list(CharSequence name) {
    return headers.getAll(name).stream().flatMap(ITEMS::splitToStream).toList();
  }

  public String bearerToken() {
    return head.bearerToken();
  }

  public String idempotencyKey() {
    return head.idempotencyKey();
  }

  public Optional<String> parameter(String name) {
    return parameters().getOrDefault(name, List.of()).stream().findFirst();
  }

  /** Like {@link #heapBytes}, but quick, and for a head whose parameters nobody has read. */
  long leastHeapBytes() {
    return 3L * head.sizeBytes() + (long) PART_BYTES * (headers.size() + path.size());
  }

  /** Roughly what it keeps of the heap: its text as it came, as strings and decoded. */
  public long heapBytes() {
    long chars = head.target().length();
    for (Map.Entry<String, String> field : headers) {
      chars += field.getKey().length() + field.getValue().length();
    }
    long parts = headers.size() + parameters().values().stream().mapToLong(List::size).sum();
    return 3 * chars + PART_BYTES * parts;
  }

  /** Every query parameter, with each value that it was given. */
  public Map<String, List<String>> parameters() {
    try {
      return uri.parameters();
    } catch (IllegalArgumentException e) {
      // The library's message quotes the URL, in which a client may have put a token.
      throw Code.BAD_REQUEST.because("the query string is malformed: it has a bad % escape");
    }
  }

  @Override
  public String toString() {
    return method() + " " + Ascii.truncate(uri.rawPath(), 200, "...");
  }
}
